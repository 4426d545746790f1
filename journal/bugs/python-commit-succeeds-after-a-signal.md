# After Ctrl-C during a failing commit, the next commit succeeded

- **Found by** the tester of the clients, a model.
- **Symptom:** `commit` waited for an unreachable server and raised `KeyboardInterrupt`. The handler's `commit` returned normally, and nothing was stored.
- **Cause:** Python runs a signal handler at the first bytecodes after the call, which are those that remember the failure. The extension has its own record of rollbacks, but made none during `COMMIT`, where SQLite already reports autocommit mode.
- **Fix:** it records that failure too. So a failed `COMMIT` of a plain cursor now also counts.
- **What failed:** a tester of this fix, a model, found that the record then refused `backup` and plain cursors after every failed commit. The connection now clears it once it has its own (`test_a_backup_and_a_plain_cursor_need_no_rollback_after_a_failed_commit`).
- **Rejected:** a mark that Python sets before the call. A signal after a successful commit would leave it set, and deny a stored transaction.
- **Test:** `test_a_commit_raises_after_a_failed_one_whose_error_was_not_handled`.
