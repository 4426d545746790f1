# Django's outer block returned normally after a rollback

- **Found by** the tester of the connectors, a model.
- **Symptom:** a read timed out in an inner `atomic` block, whose error the program caught. The outer block raised nothing, and its rows were not stored.
- **Cause:** the connection refused Django's `ROLLBACK TO`. Django discards that error, and later rolls back instead of committing, so the refusal of `commit` never happened.
- **Fix:** after a rollback, `ROLLBACK TO` and a following `RELEASE` of the same savepoint do nothing. Any other `RELEASE` is still refused, since it could be the commit.
- **Test:** `test_the_commit_raises_after_a_savepoint_with_the_error_is_discarded`.
