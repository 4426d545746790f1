# A failed integrity check freed memory twice

- **Found by** the tester of the connectors, a model, with a random search.
- **Symptom:** a read timeout in `PRAGMA quick_check`, beside an unfinished query and changes of a virtual table, ended the application with `SIGABRT` or `SIGSEGV`.
- **Cause:** the check fails through a failed allocation. While that flag is set, `sqlite3_create_module_v2` registers the module and also calls its destructor. The rollback created [such modules](sqlite-leaked-read-transaction.md).
- **Fix:** it creates none unless an empty statement can be prepared, and otherwise fails the reads of the leaked transaction.
- **Test:** `an_integrity_check_that_fails_beside_a_query_and_an_rtree_corrupts_no_memory`.

**Superseded.** That mechanism is deleted. No case remains with [the wrappers of the modules](../sqlite-module-wrappers.md), which prevent the leak.
