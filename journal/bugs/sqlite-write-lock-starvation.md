# A restore, a large commit or a rewind never got or kept the write lock

Found by the SQLite tester, a model.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A restore through the backup interface had no lock after 15 s. | Without a running statement, it never entered the queue. | A refusal predicts the write there too. | `requests::a_restore_through_the_backup_interface_waits_in_the_queue` |
| 24 MB on a slow link always got `SQLITE_BUSY`. | The renewals waited behind the commit. | A commit above 256 KiB has another connection. | `requests::the_write_lock_is_renewed_while_a_large_commit_is_being_sent` |
| `db rewind` ended with `writer_fenced`. | It left the queue after 1.5 s, and the next writer fenced it. | Later attempts wait for up to 60 s. | `progress::a_rewind_gets_its_turn_behind_a_long_queue_of_writers` |

A longer reservation before a large commit would have kept the lock of a killed process for over 3 s. The cost is one more connection for each group of databases with large commits.

**Later.** A tester of the fixes, a model, found that 32 commits of 200 KB on a slow link delayed the renewals too, since the connection was selected by the size of one commit.
It is now selected by the bytes that the token has in flight. The test is `requests::commits_that_together_would_delay_the_renewals_use_both_connections`.
