# An interrupted SQLite transaction was partly committed by the next one

Found by the SQLite tester, a model.

**Symptom.** After `sqlite3_interrupt` during a slow request, the connection's next commit stored 429 of 2,500 rolled-back rows, or corrupted the database.

**Cause.** A write of half a stored page first reads the page. The interrupt flag is still set during the rollback, so `xWrite` returned
`SQLITE_INTERRUPT`. SQLite's pager discards its cache only after `IOERR` and `FULL`, so it kept the pages that it had not restored.

**Fix.** Writes, truncations and both commit phases report an interrupt as an I/O error (`Error::require_rollback`). A transaction that ends
with discarded writes also invalidates SQLite's cache. Making these reads uninterruptible would have blocked the rollback for `timeout_ms`.

**Cost.** SQLite's cache is refilled after the rollback of a transaction that has spilled.

**Test.** `commit_outcomes::an_interrupted_rollback_leaves_nothing_for_the_next_commit`. Its first version updated rows in order, and passed
without the fix, because the scan had prefetched the pages of the rollback.
