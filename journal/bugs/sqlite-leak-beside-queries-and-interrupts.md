# The end of a leaked SQLite transaction missed cases, and aborted queries

Found by the testers of [the first fix](sqlite-leaked-read-transaction.md) and of the connectors, both models.

**Symptoms.** After a failed write to an R-tree:

1. Beside an unfinished query or pragma that reads no table, a prepared statement read the old snapshot.
2. Beside one that does, that query or a later one failed with `SQLITE_ABORT_ROLLBACK` in SQLite 3.40.
3. After an interrupted `COMMIT`, `PRAGMA user_version` and a second attached database were stale.

**Causes.** Keywords decided whether a query reads a table. The callback was arranged in either case, but earlier versions of SQLite expire all statements when they disconnect a virtual table.
The expiry was a pragma, which an interrupt or an authorizer refuses, and the failed unlock that replaced it covers neither the first page nor another file.

**Fix.** Either a running query reads a table, and its end ends the transaction, so nothing is arranged. Or none does, and all statements are expired.

- SQLite's parser decides: on an empty connection, a query that names a table fails with "no such table".
- `sqlite3_db_config` expires the statements, which nothing can refuse. The remaining virtual tables are disconnected at once, so no later `sqlite3_prepare` expires anything.
- If an interrupt prevents the virtual tables, each read of a leaked file fails, and each pragma first ends the transaction. Expired pragmas pass through the VFS.
- If the authorizer denies `ROLLBACK`, a failing `sqlite3_blob_open` ends the transaction.

**Cost.** One connection in memory for each unfinished query with `FROM` or `IN`, only in a rollback beside a blob handle. Not timed.

## What this fix left open

A local file in WAL mode is stale in all of these cases, also in SQLite 3.55 (`a_local_file_keeps_its_snapshot_after_a_violated_constraint_of_a_temporary_rtree`). Two remained here, until [a later fix](sqlite-leak-without-a-vfs-call.md).

**The R-tree is temporary or local, and the pagestore database is only read.** By SQLite's source, the rollback of a read transaction only closes cursors, a temporary database has no open file, and the next statement finds its pages in the cache.

| Tried on paper | Why it fails |
|---|---|
| Arrange the callback at the `SHARED` lock. | It needs the expiry, which aborts the statement that is taking the lock. Only `sqlite3_set_authorizer` spares running statements, and the application's authorizer cannot be restored. |
| Install a rollback hook at the open, before the application has one. | It runs at the right point. But it replaces that of an automatic extension, and `sqlite3_rollback_hook` returns the former argument to a driver, which can take it for its own. |
| Join the transaction with a virtual table, for its `xRollback`. | Only a write joins, and that takes the write lock. |
| `xFetch`, which precedes the cache | It needs a nonzero `mmap_size`, omits the first page, and costs a search of all statements for each page access. |

**The unfinished query reads a view without a table.** The empty connection lacks the view. `EXPLAIN` on the real one would tell, but its end can commit within the rollback.

After an interrupt, a statement that names a table which was created since gets "no such table" until another statement has ended the transaction.

**Tests.** `a_violated_constraint_beside_a_query_without_a_table_releases_the_snapshot`, `no_statement_reads_an_old_version_after_an_interrupted_commit_of_two_virtual_tables`,
`a_query_after_a_violated_constraint_reads_no_old_version_if_the_authorizer_denies_pragmas`, `test_a_violated_constraint_of_an_rtree_aborts_no_other_query`.

**Superseded.** That mechanism is deleted. No case remains with [the wrappers of the modules](../sqlite-module-wrappers.md), which prevent the leak.
