# Python's plain connection ignored the failed commit of an unfinished cursor

- **Found by** a review of the manual's caveats, by a model.
- **Symptom:** a program closed or dropped the cursor of an `INSERT ... RETURNING` in autocommit mode, and then its connection. The commit had failed, and nothing was raised.
- **Cause:** the `sqlite3` module ignores the result of `sqlite3_reset`. The extension raised [the failure of a blob](python-ignores-failed-commit-of-blob.md) itself, but left this one to the next transaction.
- **Fix:** it raises every failed commit in `sqlite3_reset` or `sqlite3_finalize`. If the same call of a cursor then reports it through its next statement, the pending exception is withdrawn.
- **What failed:** on Python 3.10 the exception's class looked up a constant that does not exist there. A tester, a model, found that (`test_a_failed_commit_is_raised_without_the_constants_of_python_3_11`).
- **Not covered:** [an exception that Python discards](python-discards-exception-of-failed-commit.md), and other drivers. For them the result of the reset is SQLite's only report.
- **Test:** `test_a_plain_connection_raises_the_failed_commit_of_a_reset_once`.
