# SQLite reported a stored commit as not stored

Found by the SQLite tester, a model.

**Symptom.** `COMMIT` returned `SQLITE_IOERR_WRITE` or `SQLITE_FULL` with the row stored, so a retry applied it twice.

| Cause | Fix |
|---|---|
| The commit drops unused pages at the end of the file, and SQLite then extends the file again with a write, which was refused. | That write of zeros is ignored. SQLite keeps counting on those pages while it has its lock, so a commit also extends the file to the size in its header. |
| The second phase of an unchanged attached database inherited a token, which could fail. | An unchanged database does nothing there. |
| With a super-journal, a temporary database is flushed after the commit. | A failed write of a local file after the commit is `SQLITE_IOERR_FSYNC`, "may be stored". |

Two other fixes for the last were rejected from SQLite's source. `sqlite3_db_cacheflush` before the commit skips referenced pages, and does nothing
with `cache_spill=OFF`. Committing when the super-journal is deleted works only if the main database is in pagestore.

**Cost.** Each commit lists the connection's databases once more.

**Tests.** In `commit_outcomes`: `a_commit_succeeds_in_a_file_that_is_longer_than_its_header_says`, `an_empty_database_with_larger_pages_can_be_restored`,
`an_unchanged_database_does_not_fail_a_stored_commit` and `a_temporary_file_that_fails_after_the_commit_does_not_deny_it`.
