# The shell's .import skipped the rows that did not get the write lock

A documented caveat, which the tester of the connectors, a model, showed to lose rows.

**Symptom.** Beside another writer, `sqlite3 -bail` stored 19,998 of 20,000 rows and exited with 0. `.clone` stored nothing and exited with 0.

**Cause.** Both continue after `SQLITE_BUSY`, which the VFS took for routine.

**Fix.** A refusal of one of their statements is a failure once SQLite will not repeat it. SQLite never says when it gives up, so the VFS asks the busy handler first. If that wants to wait, the VFS restarts its count, so that SQLite gets the same answer.
Every prepared statement restarts that count, so the check for the second connection of `.clone` runs before the lock: after it, a typed statement would have waited forever.

**Tests.** `test_a_row_that_does_not_get_the_write_lock_ends_the_shell`, `test_imports_with_a_busy_timeout_wait_for_each_other`.
