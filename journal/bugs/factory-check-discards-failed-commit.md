# `connect` discarded the failed commit of a factory function

- **Found by** the tester of the SQLite fixes, a model.
- **Symptom:** if a `factory` function closed a cursor or a blob whose commit failed, no later call raised an error.
- **Cause:** [the check of its authorizer](python-authorizer-hides-failed-commit.md) runs the pragma that reports such a failure once, and ignored the error.
- **Fix:** `connect` raises it.
- **Test:** `test_connect_raises_a_failed_commit_of_its_factory_function`.
