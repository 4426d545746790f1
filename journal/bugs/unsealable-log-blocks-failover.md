# A log that could not be sealed blocked every failover

- **Found by** the log tester, a model.
- **Symptom:** with 4,200 databases waiting for two log servers, a third page server was not failed over.
- **Cause:** pending moves count against the limits of their class, and one source could fill it.
- **Fix:** a move whose seal has failed goes to a class of its own, with the limits of urgent recoveries, so a single failed seal does not slow it down.
- **Cost:** all databases of such a server get a pending move, and each is retried about once a second.
- **Test:** `a_log_that_cannot_be_sealed_blocks_only_its_own_databases`.
