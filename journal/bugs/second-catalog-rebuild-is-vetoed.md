# The nodes vetoed a catalog that was rebuilt a second time

- **Found by** the tester of the recovery's fixes, a model.
- **Symptom:** after the loss of a recovered catalog and its backup, the nodes waited for `accept-store` although a recovery had reported that loss.
- **Cause:** the new head's version was below the one that the first recovery had written. The acceptance that every recovery used to record had hidden that.
- **Fix:** `recovery-bounds/` keeps the version of the last rebuilt head.
- **Test:** `no_node_vetoes_a_catalog_that_is_rebuilt_a_second_time`.
