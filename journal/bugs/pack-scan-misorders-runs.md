# The salvage of a damaged checkpoint discarded commits whose packs were intact

Found by a tester, a model, before any release had the scan of packs.

- **Symptom:** a commit of 3 MiB shared its first pack with another database. After that database's flush, a merge rewrote the pack. When the checkpoint was then removed, `cluster recover`'s salvage
  kept neither that commit nor the next. In a second history, it lost a writer epoch.
- **Cause:** the runs were sorted by their last LSN, and otherwise stayed in the order of their packs. All runs of one commit have the same last LSN, so the rewritten first batch came last.
  A run with only a writer epoch has no LSN, so it came before the commits that it follows.
- **Fix:** the salvage reads the first fragment of such runs, and sorts by that too.
- **Tests:** `lost_checkpoint_loses_no_commit_whose_first_pack_was_rewritten` and `lost_checkpoint_loses_no_writer_epoch_that_is_alone_in_its_pack`. Both failed before.
