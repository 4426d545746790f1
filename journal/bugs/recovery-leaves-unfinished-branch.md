# The recovery of a lost catalog left a branch without a manifest

- **Found by** the tester of the operator's tools, a model.
- **Symptom:** the cluster stopped during the creation of a branch, and lost its catalog. `cluster recover` did not name the branch. The parent's compaction and purge then failed with `data_corrupt`, until a second recovery.
- **Cause:** a database that only another manifest names gets a tombstone if the catalog proves that it does not exist. A lost catalog proves nothing, and the rebuilt one was read only by the next run.
- **Fix:** the run that rebuilds an incomplete catalog repeats that step with the new one. It reports a possible loss, because such a branch may have existed and lost all its objects.
- **Test:** `one_recovery_of_a_lost_catalog_ends_a_branch_that_has_no_object`.
