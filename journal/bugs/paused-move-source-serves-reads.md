# The paused source of a move served pages after a revocation

- **Found by** the tester of the core, a model.
- **Symptom:** a server was paused for 4 s in the read period of a move, without a failover. The move returned, and so did a revocation or a purge. When the server resumed, it answered reads that had been sent after that.
- **Cause:** the controller and the next owner wait for `MAX_READ_PERIOD`, but only a timer task ended the period. After a pause, the reactors ran before that task.
- **Fix:** the view has the deadline on the monotonic and the wall clock. Each read checks it when it arrives and before its response. The timeout of a prefetch, for which a deletion waits, is checked before each file and object operation in the same way.
- **Cost:** two clock readings for each read during a shutdown. A read that is still in progress 3 s after the start of a shutdown gets a retryable error.
- **Test:** `a_read_period_has_ended_for_the_first_read_after_a_suspension`. The prefetch has no test of its own.
