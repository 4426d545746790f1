# An R-tree with auxiliary columns stayed connected without its statements

SQLite's `rtreeSqlInit` overwrites an error of its statistics query with the result of preparing an `UPDATE` of the auxiliary columns. The table then drops inserts, and lookups by id miss rows.
[An earlier fix](sqlite-virtual-table-keeps-failed-read.md) left two ways to that state.

**A timeout, with SQLite 3.39 and 3.40.** Found by a tester of that fix, a model.

- **Symptom:** lookups missed rows with `immutable=1`, or if the next transaction first wrote to a temporary table.
- **Cause:** these versions discard even `SQLITE_NOMEM`. The repair was a new schema at the next lock, which the first case never takes, and the second must not get.
- **Fix:** the table does not get connected. Only the authorizer runs between the two steps, so the extension wraps it for one call, and fails that `UPDATE` with a failed allocation.
  It finds the authorizer's fields [as it finds the rollback hook's](sqlite-leak-without-a-vfs-call.md).
- **What failed:** a tester of this fix, a model, crashed an application's authorizer. SQLite clears the function while it resolves a view, and restores it without its argument, which the wrapper had replaced
  (`test_a_failed_read_in_a_view_of_an_rtree_keeps_the_authorizer`). An argument without a function is now left alone, so the bug stays open for such a view (`test_an_rtree_misses_no_row_after_a_failed_read_in_a_view`).
  A suspended authorizer whose argument is null cannot be told from none. So the wrapper is also omitted for an R-tree without auxiliary columns, whose connection would not call it.
- **Test:** `test_an_rtree_misses_no_row_after_a_failed_read_if_the_schema_stays`, which was an expected failure.

**An interrupt, with any version.** Found by the tester of the clients, a model.

- **Symptom:** a timer cancelled the first query of each new connection, and 45 of 1,000 later inserts were acknowledged and not stored. A local file lost 3.
- **Cause:** a wait checked for an interrupt only every 50 ms. After a shorter one, SQLite itself failed the statistics query, and the extension did not learn of that.
- **Fix:** while an R-tree reads its statistics, each wait checks at its end too. Before SQLite 3.41, each wait therefore lists the connection's statements. Not timed.
- **Result:** 3 of 1,000, as on the local file.
- **Test:** `test_an_rtree_stores_rows_after_an_interrupt_during_a_short_wait`.

**That left open** SQLite's own window, from the last wait to that `UPDATE`. In a transaction that has the pages, the VFS gets no call at all, as the expected failure `test_an_rtree_stores_rows_after_an_interrupt_without_a_wait` shows.
A wrapper of the authorizer could check at the `UPDATE` that the other statements exist. It would have to be in place for every statement of every connection, and each `sqlite3_set_authorizer` would remove it. That was not built.

**Closed** by [the wrappers of the modules](../sqlite-module-wrappers.md), which replace all of these fixes. Both expected failures pass.
