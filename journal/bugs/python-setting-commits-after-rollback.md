# A setting that commits succeeded after a rollback

- **Found by** the tester of the clients, a model, by reading the code. No release had the check that it bypassed.
- **Symptom:** after a caught timeout had rolled the transaction back, `isolation_level = None` and `autocommit = True` returned normally. Both commit an open transaction.
- **Cause:** the module's setters call no method that `pagestore.sqlite.Connection` overrides.
- **Fix:** both are properties that raise as `commit` does, unless a failed commit has reported the rollback already.
- **Test:** `test_a_setting_that_commits_raises_after_a_rollback`.
