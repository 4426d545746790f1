# A virtual table kept the result of a failed read

Found by the tester of the connectors, a model, with a random search.

**Symptoms.** After one read timeout, the connection's next write stored the totals of an empty FTS5 table, so ranks were wrong for everyone. With SQLite 3.40, an R-tree with auxiliary columns acknowledged and dropped all later inserts.

**Causes.** FTS5 marks its totals as loaded even after an error, when the rollback has already reset that mark. The R-tree of 3.40 discards even `SQLITE_NOMEM` of its statistics query, on which [the earlier fix](sqlite-discarded-errors-of-nested-statements.md) relied.
The test of injected failures only read after an error, and never wrote again.

**Fix.** After a failure in a module's query or blob handle, the schema is discarded, which disconnects all virtual tables. The next `SHARED` lock changes the schema cookie that SQLite sees.
If the header is encrypted, or a query has kept the lock, the VFS runs `PRAGMA writable_schema = RESET` and has the statement prepared again. If an authorizer denies that, the write is refused.

A tester of this fix, a model, found two faults. A reset within a transaction connected an already changed FTS table of another database a second time, which corrupted it. The reset now waits for a transaction without such writes,
in which a read can still use the failed table (`test_a_failed_table_does_not_disconnect_one_that_the_transaction_has_changed`). And an unfinished query postponed the reset for reads,
so earlier versions now interrupt it (`test_an_rtree_misses_no_row_after_a_failed_read_beside_a_query`).

**Cost.** One load of the schema after such a failure.

A connection with `immutable=1` takes no locks, so it needed [another fix](sqlite-rtree-stays-without-statements.md).

**Test.** `test_a_virtual_table_keeps_no_state_of_a_failed_read`.
