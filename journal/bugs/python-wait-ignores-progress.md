# Python gave up on a backlog that was being acknowledged

- **Found by** the tester of the connectors, a model.
- **Symptom:** with an ingest limit, a writer's `with` block raised after 30 s. Without a block, the process exited with 334 of 600 commits stored.
- **Cause:** only the timeout of `submit_commit` counted the time without progress.
- **Fix:** all waits of a writer share that timeout.
- **Tests:** `test_backlog.py`.
