# Very many small layers took twice the memory limit

- **Found by** the tester who checked recorded requests against the promises, a model.
- **Symptom:** with a local cache full of small files, a server with 256 MiB reached 558 MiB and 651 threads. With free disk space, the layers of 2,000 busy databases grew to 113 MiB against a budget of 32.
- **Cause:** each writer that waited for disk space woke at every release, and copied and sorted the list of all files. Blocked workers were replaced by threads that did the same.
  And without a waiting attach, only idle databases were evicted, while new layers are charged without a wait.
- **Fix:** writers wait in a queue, one search runs at a time, and none starts while the last eviction is still returning enough space. Above five quarters of the budget, busy attachments are evicted too.
- **Cost:** a server whose compaction cannot keep up with thousands of flushing databases gives some of them retryable errors and a new attach.
- **Tests:** `writers_that_wait_for_space_share_one_search_for_victims`, `busy_databases_are_evicted_when_their_layers_outgrow_the_memory`.
