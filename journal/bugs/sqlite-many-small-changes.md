# A SQLite commit of many small changes always got `SQLITE_FULL`

Found by the tester of the connectors, a model.

**Symptom.** An `UPDATE` of 2.3 million rows failed on a server with 512 MiB, and one of 3.4 million succeeded.

**Cause.** The VFS chose to stream by the size of the records alone. The server also needs 96 bytes for each record of a commit that is not streamed.

**Fix.** The choice counts those bytes too. Such commits have the latency of a stream.

**Test.** `commit_outcomes::a_commit_of_many_small_changes_is_not_refused_as_too_large`.
