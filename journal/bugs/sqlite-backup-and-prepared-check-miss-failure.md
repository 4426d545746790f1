# A backup and a prepared check missed a failed commit

Found by the tester of the clients, a model.

| Symptom | Cause | Fix |
|---|---|---|
| better-sqlite3's `backup()` resolved although its commit was fenced. | `SQLITE_BUSY` asks for another step, which could never succeed, and the driver takes it for progress. | That commit fails with `SQLITE_IOERR_LOCK`. |
| It also resolved without a copy if the destination was locked. | The driver takes zero remaining pages for the end, as with a local file. | The recipe rejects that result. Other drivers rightly repeat the step, so the VFS keeps `SQLITE_BUSY`. |
| `PRAGMA pagestore_check_commit` returned `ok` if it had been prepared before the failure. | A VFS answers a pragma when it is prepared, and this one was not expired. | It and `pagestore_is_writing` expire at every failure, and at the start and end of a write. |

**Tests.** `commit_outcomes::a_backup_that_has_lost_the_write_lock_fails_instead_of_asking_for_another_step`, `recipes::node_rejects_a_backup_into_a_locked_database`, `resets::a_pragma_that_was_prepared_earlier_has_the_current_result`.
