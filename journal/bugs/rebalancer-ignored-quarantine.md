# The rebalancer returned a database to a server that its client could not reach

- **Found by** the tester of the core, a model.
- **Symptom:** 5 s after a database had left a reported server, it was moved back, because that server had the least load.
- **Cause:** the rebalancer asked only whether a server was schedulable.
- **Fix:** degraded and unstable servers take no part in a round.
- **Test:** `no_database_is_rebalanced_to_a_server_that_its_client_cannot_reach`. Its first version read too little to start a round, and passed without the fix.
