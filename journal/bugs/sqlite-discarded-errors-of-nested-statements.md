# SQLite discarded a failed read, and the transaction ended unnoticed

Found by the testers of the connectors and of related bugs, both models. The test below found the further cases in the table.

**Symptom.** After one read timeout, no call failed, and half a transaction was stored, or none of it. It took an R-tree, or `ANALYZE` and a load of the schema (also in `ALTER TABLE`, `ATTACH` and `PRAGMA table_list`).

**Cause.** `sqlite3VdbeHalt` rolls the whole transaction back when any statement ends with an I/O error, also one that SQLite runs for itself. `sqlite3InitOne` ignores the result of loading the statistics,
and the R-tree's `nodeAcquire` repeats a failed blob read. The application then continued in autocommit mode.

**Fix.** `database_file/failures.rs` sees every failed read, write, lock and commit.

- A load of the statistics gets a result code that causes no rollback, since its error is always discarded.
- In any other nested statement with a transaction to lose, the VFS calls `sqlite3_interrupt`, which fails every later nested statement and loop until the outermost one has ended. It also keeps the error for the next transaction,
  because a statement that is only being prepared clears the interrupt.
- No interface reports nesting. The VFS infers it from the statements that are running, those without text, and the quoting of SQLite's own queries. A query that has returned a row may be running or paused; there it keeps the error and does not interrupt.

**What the test found in the first fix.**

| Case | Cause | Fix |
|---|---|---|
| After a failed lock, an R-tree with auxiliary columns ignored every write and found no row by id, for the life of the connection. | `rtreeSqlInit` overwrites the error of its statistics query, and keeps null statements. A local file has that too. | That query fails with `SQLITE_IOERR_NOMEM`, the one error that it keeps. |
| With SQLite3 Multiple Ciphers, that R-tree was still broken. | Its shim reads the whole first page for the change counter, ignores the error, and fails to decrypt the buffer. | The VFS reads that page with the counter, where an error counts. |
| `DELETE` from an R-tree committed outside its transaction. | `DELETE` connects the table before it has a statement, so nothing looked nested. | The quoting of internal queries |
| `ROLLBACK` was interrupted forever. | An interrupt lasts while the R-tree's blob handle is open, which only a rollback closes. A failed integrity check or `ATTACH` causes none. | No interrupt for those beside another statement |

| Rejected | Reason |
|---|---|
| Fail all reads until the outermost statement ends. | The repeated read can be served by SQLite's cache, and `ALTER TABLE` and `ATTACH` repeat none. Nothing reports that end either. |
| `SQLITE_IOERR_NOMEM` for every nested failure | No caller can discard it, but each timeout in FTS would be "out of memory", and `MemoryError` in Python. |
| A result code without a rollback everywhere | The outer statement could keep half of its changes. |

**Cost.** A nested failure that SQLite does report is reported again by the next transaction, once. A timeout in an R-tree can show as `SQLITE_INTERRUPT`. A connection whose statistics failed to load plans without them. Paths without a failure are unchanged.

**Tests.** `test_injected_failures.py` fails each operation of random SQL once, through a failpoint of debug builds, with SQLite 3.40 and 3.54, SQLCipher and SQLite3 Multiple Ciphers.

The long runs also found a [leaked read transaction](sqlite-leaked-read-transaction.md), and a [false report of an integrity check](sqlite-integrity-check-reports-unread-page.md).
