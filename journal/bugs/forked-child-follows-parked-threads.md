# A forked child crashed in its first contended lock

Found by the testers of the connectors (the SQLite extension) and of the clients (the Python module), both models.

**Symptom.** A child that opened its own connections on many threads died of SIGSEGV, or hung. With a single-threaded SQLite parent that took about eight forks, and with waiting Python threads one.

**Cause.** `parking_lot` lists all waiting threads in one global table, whose entries are in those threads' own memory. The child inherited the table, and reused that memory.

**Fix.** Neither library links that table. The client's crates use the standard locks, through `pagestore_platform::sync`, and so do tokio and `quick_cache`.
Pausing the extension's own threads in `pthread_atfork` was rejected: it would not cover the application's threads that wait in a call.

**Cost.** Cargo unifies features, so the servers' tokio and `quick_cache` use the standard locks too. That was not timed.

**Tests.** `test_fork.py` searches both libraries for the table, and forks beside waiting threads.
