# The writer epoch fell after the rebuild of a manifest

- **Found by** a tester of the operator's tools, a model.
- **Symptom:** after ten moves and `cluster recover`, the next epoch was lower than the last one. Earlier writers stayed fenced.
- **Cause:** each attachment can put the epochs 67 s further ahead of the time. A rebuilt manifest has no epoch, so the next one started from the time.
- **Fix:** without an epoch, an attachment starts above the highest one that the earlier generations can have reached.
- **Open:** a branch, and an undeleted or restored database, continue the epochs of their source, which their own generation does not bound. The rebuilt manifest could take an epoch from its copy; that was not
  tried, because it would hide the epochs of a replayed log.
- **Cost:** none.
- **Tests:** `the_epoch_rises_after_the_rebuild_of_a_manifest`. `the_epoch_rises_after_the_rebuild_of_the_manifest_of_a_branch` expects the open failure.
