# An integrity check reported an unread page as damage

Found by the random test of injected failures, and by a tester of the SQLite fixes, a model.

**Symptom.** After a read timeout, `PRAGMA integrity_check` beside an unfinished query or a virtual table's changes succeeded, and listed damage of an intact database.

**Cause.** The check turns any failed read into a line of its report. The VFS interrupted it only if it ran alone, because an interrupt lasts until every statement has ended.
An R-tree's blob handle ends only in a rollback, which the interrupt would refuse.

**Fix.** In a transaction that only reads, the VFS interrupts the other queries too. Beside a blob handle, or another statement of a write transaction, it calls an SQL function that reports a failed allocation. SQLite treats that as an interrupt which ends with the outermost `sqlite3_step`, and rolls the transaction back, as after an I/O error.
Under an authorizer that denies functions, it interrupts.

`SQLITE_IOERR_NOMEM` as the read's result was rejected: the check of overflow and free pages discards it too.

**Cost.** In the second case the error is `SQLITE_NOMEM`, or `MemoryError` in Python. `pagestore_last_error()` has the cause.

**Tests.** `virtual_tables::an_integrity_check_beside_another_statement_reports_no_damage_after_a_failed_read`. `test_injected_failures.py` had accepted such a report as an error, and requires an exception.
