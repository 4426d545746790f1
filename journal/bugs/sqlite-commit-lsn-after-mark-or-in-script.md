# The commit LSN missed a schema statement after a byte order mark, or in a script

Found by a tester of [the earlier fix](sqlite-commit-lsn-of-idempotent-schema-statement.md), a model.

**Symptom.** `get_commit_lsn` returned 0 after a `CREATE TABLE IF NOT EXISTS` that had nothing to do, so a replica could lack the table.

**Causes.** SQLite takes a byte order mark for a space, and the extension took it for part of the keyword. Beside an unfinished query such a statement causes no call of the VFS, and a script finalizes it at once.

**Fix.** The extension skips the mark. So does the Python package, which also skips leading semicolons: it had missed a `ROLLBACK` after either.
After SQL with such a condition, the package runs `PRAGMA pagestore_commit_lsn = schema`.

**What remains.** Another driver must run that pragma itself. Without it, the VFS gets exactly the calls of a connection that only queries, whose commit LSN is promised to be 0, so one of the two must be wrong.
Raising it for both was rejected: a program that stores each nonzero commit LSN in a session would replace a later LSN by that of a lagging reader.

**Tests.** `test_commit_lsn.py`, `test_a_transaction_keyword_may_follow_a_byte_order_mark_or_a_semicolon`.

**Closed** by [raising it for both](sqlite-commit-lsn-of-idempotent-schema-statement.md) after all.
