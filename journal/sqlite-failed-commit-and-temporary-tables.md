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

**Open.** Its journal is the same with and without changes, so tables that the failed transaction has created there remain. A pragma could tell, but by SQLite's source the end of
a statement inside the first phase would start the commit again.
