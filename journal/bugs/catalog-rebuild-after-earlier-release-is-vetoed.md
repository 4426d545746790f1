# The nodes vetoed a rebuilt catalog after a recovery by release 0.4.0

- **Found by** the tester of upgrades, a model.
- **Symptom:** release 0.4.0 had once restored the catalog head. After a later loss of the catalog and its backup, the nodes waited for `accept-store` although the recovery had reported that loss.
- **Cause:** a rebuilt head exceeded only the versions that `recovery-bounds/` had, and earlier releases record none.
- **Fix:** its version is also at least the time of the recovery in microseconds, which exceeds the versions of 400,000 earlier recoveries.
- **Test:** `no_node_vetoes_a_rebuilt_catalog_if_an_earlier_recovery_has_recorded_no_version`.
