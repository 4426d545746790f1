# A repeated request for the write lock released its own grant

- **Found by** a review by a model, as a lead.
- **Symptom:** a transaction ran without its reservation until the first renewal, so another writer could make its `COMMIT` fail with `SQLITE_BUSY`. No commit was lost.
- **Cause:** if another connection discards the cache's history while a request waits, the request is repeated with the same holder id. Dropping the first grant sent a release, which followed that request.
- **Fix:** the first grant is kept until the next reply supersedes it.
- **Test:** `requests::a_lock_request_that_is_repeated_after_a_history_change_keeps_its_grant`.
