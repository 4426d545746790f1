# A cancelled download outlasted the shutdown

- **Found by** the tester of the data path, a model.
- **Symptom:** a saturated server logged "shutdown left stuck tasks behind".
- **Cause:** a cancelled task ends at its next poll, for which it waited with the share of a download.
- **Fix:** while a layer store closes, the queued and later polls of its database have the share of commits.
- **Test:** `cancelled_downloads_get_the_share_of_commits`, formerly an expected failure. It tests the executor, and takes the boost as `LayerStore::close` does.
