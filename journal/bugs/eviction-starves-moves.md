# Moves starved while the databases in use exceeded the memory for attachments

- **Found by** the tester of eviction, a model, with a recorded load of about 120 databases on three servers with memory for ten attachments each.
- **Symptom:** a tenth of the attaches that the controller ordered took more than 33 s, and one took 52 s. Their databases were unavailable meanwhile.
- **Cause:** those attaches waited for memory in the prefetch class, which gets one grant for 16 of the read class. That order suits a burst, but this shortage lasts.
- **Fix:** all attaches wait for memory in one class. The limit on concurrent attaches still prefers requests.
- **Rejected:** promoting an attach when a request arrives. In a failover, clients wait at the controller, so no request arrives.
- **Test:** `the_attaches_of_moves_get_memory_before_those_of_later_requests`.

With the fix, the slowest such attach in one run of the same seed took 4.5 s. In that run, requests for deleted databases timed out, because an attach read the manifest
only after it had memory. A waiting request now reads it meanwhile (`a_request_for_a_moved_or_deleted_database_waits_for_no_memory`). That costs one GET, and only during a shortage.
