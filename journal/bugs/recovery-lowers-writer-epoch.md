# The writer epoch fell after the rebuild of a manifest

- **Found by** a tester of the operator's tools, a model.
- **Symptom:** after ten moves and `cluster recover`, the next epoch was lower than the last one. Earlier writers stayed fenced.
- **Cause:** each attachment can put the epochs 67 s further ahead of the time. A rebuilt manifest has no epoch, so the next one started from the time.
- **Fix:** without an epoch, an attachment starts above the highest one that the earlier generations can have reached.
- **The same mistake elsewhere:** a branch or an undeleted database continues the epochs of its source, which its own generation did not bound. The rebuild now raises the generation
  until it bounds the epoch of the manifest copy, unless that needs half of the generation that marks a restore.
- **Open:** with unflushed commits, the generation selects them in the log and cannot be raised. If the log no longer has the last epoch, the next one can still be lower. An epoch in the
  rebuilt manifest was not tried, because it would hide the epochs of a replayed log.
- **Cost:** none.
- **Tests:** `the_epoch_rises_after_the_rebuild_of_a_manifest`, `the_epoch_rises_after_the_rebuild_of_the_manifest_of_a_branch`.
  `the_epoch_rises_after_the_rebuild_of_a_branch_with_an_unflushed_commit` expects the open failure.
