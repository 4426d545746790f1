# SQLite read an old snapshot after a failed write to an R-tree

Found by the random test of injected failures. Its plain-use trigger was found by reading SQLite's source.

**Symptom.** After a `COMMIT` had failed while FTS5 wrote its changes, in a transaction that had also changed an R-tree, the connection's next transaction missed other processes' commits.
No fault is needed: an autocommit statement or an `OR ROLLBACK` that violates an R-tree's constraint does the same. So does a local file in WAL mode (checked with SQLite 3.40).

**Cause.** An R-tree keeps a blob handle during a write transaction. `sqlite3RollbackAll` first rolls the B-trees back, which keeps the `SHARED` lock because that handle is reading, and only then lets the R-tree close it.
Where no second rollback follows, the read transaction stays open without a statement, and the next one uses it without any call of the VFS.

**Fix.** The VFS sees the rollback as a release of the write lock. If a blob handle is open then, it arranges a callback before the next statement, which ends the transaction (`workarounds/leaked_transaction.rs`):

- SQLite disconnects a virtual table whose module was dropped at the start of the next `sqlite3_prepare`. A pragma expires the prepared statements, so each of them passes there too.
- A schema reset or a nested statement can disconnect it too early, so there are eight such tables, and each early one drops the next.
- `sqlite3_close` disconnects them too. No statement runs then, because Python has already freed the connection's authorizer.
- A backup and `sqlite3_blob_open` prepare nothing. The VFS empties SQLite's cache, so that they read a page. The blob's open is then repeated in a new transaction, and the backup fails if its version is old.
- If the callback cannot be arranged, the unlock fails. The pager then fails every page until it has released the lock.

| Rejected | Reason |
|---|---|
| Only fail the unlock. | Each violated constraint would fail the next query, and pragmas that read the first page would stay stale. |
| Reset the statement of the blob handle. | It cannot be told from an application's handle, whose next read would use freed memory. |
| A trace, progress or rollback hook | It would replace the application's, which cannot be restored. |
| `sqlite3_close`, which rolls virtual tables back before it returns `SQLITE_BUSY` | It does nothing during a commit, and disconnects tables that the parser may be using. |

**Cost.** A rollback beside an open blob handle, other than by `ROLLBACK`, expires the connection's prepared statements and empties SQLite's own cache. A trace callback and an authorizer see two pragmas and a `ROLLBACK`. Not timed.

A tester of this fix, a model, found two gaps. A paused query that reads no table, such as `VALUES`, does not end the transaction as others do. And the lock of a second pagestore database leaks too, so the state is the connection's.

Later changes, and what remains, are in [the next report](sqlite-leak-beside-queries-and-interrupts.md).

**Tests.** `virtual_tables::*`, `test_a_failed_commit_of_two_virtual_tables_releases_its_snapshot`, `test_a_violated_constraint_of_an_rtree_releases_its_snapshot`.

**Superseded.** That mechanism is deleted. No case remains with [the wrappers of the modules](../sqlite-module-wrappers.md), which prevent the leak.
