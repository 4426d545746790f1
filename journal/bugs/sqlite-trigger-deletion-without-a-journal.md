# Without a journal file, a deletion whose trigger inserts into FTS5 is refused at the size limit (open)

- **Found by** the tester of the repairs of SQLite, a model.
- **Symptom:** with `journal_mode=MEMORY`, one `DELETE` in autocommit mode gets `SQLITE_FULL`. The default mode accepts it.
- **Cause:** the detector of deletions learns of an inserting trigger at a write of the journal. Without one, it takes the insertion into the FTS5 table's content for another statement.
- **Fix:** none was tried.
- **Test:** the expected failure `a_deletion_whose_trigger_inserts_into_fts5_is_accepted_without_a_journal_file`.
