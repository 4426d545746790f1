# SQLite read an old snapshot after a failed write to a temporary R-tree, or beside a view

Found by the testers of [the earlier fixes](sqlite-leak-beside-queries-and-interrupts.md), both models.

**Symptoms.** The next transaction missed other processes' commits:

1. after a failed write to an R-tree in a temporary or local database, which had only read the pagestore database;
2. after a failed write to any R-tree beside an unfinished query of a view without a table.

A blob also failed to open beside an unfinished `PRAGMA table_info`.

**Causes.** The VFS learnt of a rollback only from the release of its own write lock. And it guessed from the text of an unfinished query whether the end of that query would end the transaction.
SQLite has both facts in `struct sqlite3`, as `xRollbackCallback` and `nVdbeRead`, but no routine returns them.

**Fix.** At its first load, the extension finds both fields on an empty connection: it sets a hook, starts queries, and keeps the one offset whose value follows (`connection_layout.rs`).
If no offset or several fit, it behaves as before. While a file has a `SHARED` lock, a function of the extension wraps the application's rollback hook (`rollback_hook.rs`).
It runs after the R-tree has closed its blob handle. If a read transaction remains then, and the failed statement is the only reader, that transaction has leaked, and the existing mechanism ends it.
The count of readers also decides whether a blob or a backup shares the snapshot of an unfinished query.

| Rejected, by SQLite's source | Reason |
|---|---|
| A hook with the connection as its argument | `sqlite3_rollback_hook` returns the former argument, which a driver may free. So the argument stays the application's, and each observed connection gets one of 1,024 functions. |
| Wrap the unlock of the other file. | A temporary database has no open file, and opens its journal only after the `SHARED` lock. |
| A profile or progress callback that is set at the `SHARED` lock | SQLite decides at the start of a step whether it calls them. |
| `sqlite3_backup_finish`, which rolls its destination back without a statement | It needs a backup that is started before each transaction, which ciphers refuse. |
| Remove the check at the release of the write lock. | After an interrupt, only a failed unlock also covers the first page. |

**Result.** The testers' random search, extended by temporary and local R-trees and by views, found 40 distinct failures in 3,094 sequences before, and none in 3,795 after.
Random statements had the results of a local file in 18,040 steps. With interrupts, one of 19,080 differed: an expired statement was interrupted in its preparation, which keeps the transaction.

**Cost.** Two allocations and a search for a free function in each transaction, and one connection in memory at the load. Not timed.

**What remains.** An application that sets its hook within a transaction replaces the wrapper until the next lock, and no callback reports that. Nor are transactions beyond the 1,024 observed.
Beside a query that reads no database, a blob still fails to open instead of being stale, because SQLite then does not end the transaction between its attempts.

**Tests.** `a_failed_write_to_an_rtree_of_another_database_releases_the_snapshot`, `a_violated_constraint_beside_a_query_of_a_view_without_a_table_releases_the_snapshot`,
`the_application_keeps_its_rollback_hook_and_the_argument_of_that`, and for four builds of SQLite `test_a_violated_constraint_beside_a_view_without_a_table_releases_its_snapshot`.
Expected to fail: `a_transaction_that_has_set_a_rollback_hook_releases_the_snapshot`, `test_a_temporary_rtree_releases_its_snapshot_beside_many_transactions[1024]`, `a_blob_opens_after_a_violated_constraint_beside_a_query_that_reads_no_database`.

**Superseded.** That mechanism is deleted. No case remains with [the wrappers of the modules](../sqlite-module-wrappers.md), which prevent the leak.
