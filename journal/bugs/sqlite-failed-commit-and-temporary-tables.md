# A failed SQLite commit kept its changes to temporary tables

Found by the tester of the connectors, a model.

**Symptom.** A transaction moved rows from a temporary table to an attached database. `COMMIT` failed, the temporary table was empty, and the retry stored nothing.

**Cause.** With any other locked file, the commit was sent in SQLite's second phase, which `main` and `temp` had finished by then.

**Fix.** It waits for the second phase only if a later file can still refuse the transaction. That costs nothing.

**Test.** `commit_outcomes::a_refused_commit_of_an_attached_database_rolls_back_a_temporary_table`.

**A later database without a journal.** A locked database in WAL mode, or with `journal_mode=OFF`, shows its changes only in its own first phase, so the commit must
still wait for the second. If an earlier temporary database has changed too, it is now refused in the first phase, where SQLite rolls everything back.
That costs a transaction that used to succeed, and the changelog has the upgrade step. `sqlite3_db_cacheflush` was considered as a way to see the changes earlier, but it
skips the first page, so `PRAGMA user_version` or `CREATE VIEW` would have committed to both databases. An unchanged database makes no call to its VFS in either phase.

The tests are `attachments::a_failed_commit_keeps_no_temporary_change_beside_a_later_database_without_a_journal`, and the one after it for the healthy cases.

**A regression of that.** A tester of the fixes, a model, found that an empty `:memory:` database got every such commit refused: `BEGIN IMMEDIATE` writes its first page, which opens
the journal. A database that was empty no longer counts (`an_empty_temporary_database_gets_no_commit_refused`).

**The first tables.** The journal of a database that was empty is the same with and without changes. A pragma could tell, but by SQLite's source the end of a statement inside the first
phase would start the commit again. The earlier state is known, though: after a failure in the second phase, the VFS restores an empty database into it with the backup interface
(`a_failed_commit_keeps_no_first_table_of_a_temporary_database`). The first version of that also erased what another connection of a shared cache had committed meanwhile. It now compares
the data version under the backup's lock (`a_failed_commit_keeps_what_another_connection_has_written_to_a_shared_database_in_memory`).

**A super-journal.** Found by a model while reading SQLite's rollback. With two locked durable databases, SQLite 3.40.1 names the super-journal in the journal of a temporary file too, and skips its rollback
if that is missing. The VFS said that no file exists, so a failed commit kept all 1,500 changed rows. It now reports the super-journal of the thread's last commit as existing. The bundled 3.55
is not affected, so the test is in Python: `test_a_failed_commit_with_a_super_journal_rolls_back_a_temporary_table`.

A tester, a model, found that this failed for a repeated `COMMIT`, whose super-journal has another name, and with a local main database, whose rollback deletes the real file. When its first commit phase fails,
the VFS now invalidates that record in the journals of temporary databases. It cannot intercept the write, since such a journal can be in memory (`test_a_repeated_or_refused_commit_rolls_back_a_large_temporary_table`).

**An unfinished query.** SQLite refuses that restore while a query of the connection is unfinished, since every database of the transaction then keeps a read transaction. The tables remained for good.
The restore now runs when SQLite unlocks the pagestore file, which follows the end of the last query and of the earlier databases' transactions (`..._beside_an_unfinished_query`).

**The header.** Until that query ends, a statement that needs the schema gets the error of the commit, because SQLite reloads all schemas. A pragma such as `user_version` needs none, and
showed the header of the failed transaction. The extension's authorizer now denies those pragmas meanwhile, and is installed again to expire the prepared ones. A connection without that authorizer
has its commit refused in the first phase if a query is unfinished, which costs a transaction that used to succeed. The tests are `..._before_a_query_ends` and
`a_prepared_pragma_reads_no_header_of_a_failed_commit_beside_an_unfinished_query`. These designs were rejected by SQLite's source:

| Design | Reason |
|---|---|
| `DROP TABLE` after the failure. | `OP_Destroy` is refused beside a running query too. |
| Reset the application's query. | Its next step would start again at the first row. |
| Refuse the commit in the first phase if the database has tables. | Every statement that tells, also under `EXPLAIN`, is a reader, whose end starts the commit again. A backup from a database in a write transaction gets `SQLITE_BUSY`. |
| Refuse it whether or not it has tables. | That is the regression above, for every connection with an unfinished query. |
