# Damaged databases stopped a drain

- **Found by** the tester of the operator tools, a model.
- **Symptom:** with 80 lost manifests, some healthy databases never left a drained server.
- **Cause:** 64 moves that fail forever filled the queue of the drain.
- **Fix:** a move that fails with `data_corrupt` goes to the class of [blocked moves](unsealable-log-blocks-failover.md).
- **Cost:** each damaged database of a drained server has its manifest read about once a second.
- **Test:** `damaged_databases_do_not_stop_the_drain_of_the_others`.
