# Without a journal file, a deletion whose trigger inserts into FTS5 was refused at the size limit

- **Found by** the tester of the repairs of SQLite, a model.
- **Symptom:** with `journal_mode=MEMORY`, one `DELETE` got `SQLITE_FULL`. The default mode accepts it.
- **Cause:** the detector of deletions learns of an inserting trigger at a write of the journal. Without one, it took the insertion into the FTS5 table's content for another statement.
- **Fix:** a deletion without `RETURNING` in autocommit mode is the whole transaction, so any such insertion is its trigger's.
- **Still open** in an explicit transaction, where the run counts equal those of a deletion and a later insertion. The last inserted rowid would tell those apart, except for a row that is replaced again and again, which is the case that must stay refused. That was not built.
- **Tests:** `a_deletion_whose_trigger_inserts_into_fts5_is_accepted_without_a_journal_file`, and the expected failure `a_transaction_whose_trigger_inserts_into_fts5_is_accepted_without_a_journal_file`.
