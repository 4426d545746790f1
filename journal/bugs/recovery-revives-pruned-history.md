# A recovery revived expired versions from pruned files

- **Found by** a tester of the fixes, a model.
- **Symptom:** after an erasure beside a damaged layer, and the loss of the manifest with all its copies, `cluster recover` made expired versions readable again, with wrong pages.
- **Cause:** a pruned file is right only from an `oldest_lsn` on that it does not state, so it is marked as incomplete. That mark had no effect in two cases.

| Case | Fix | Test |
|---|---|---|
| Once the damaged object was restored, the merge of a pruned recent delta dropped the mark. | A merge keeps the mark of an input that starts below `oldest_lsn`. | `the_merge_of_a_pruned_delta_is_marked_incomplete` |
| After a rollback, release 0.2.0 ignores the mark of an image, and its merges drop that of a delta. | Files are pruned only from format level 3 on. | `no_file_is_pruned_while_a_rollback_is_possible` |

- **Rejected:** pruning only the deltas of partitions at level 2. Overwritten data would stay in the images anyway.
- **Cost:** before `cluster finalize`, a partition with an unreadable page keeps its files, as in release 0.2.0 (expected failure `damage_keeps_no_expired_data_of_other_pages_before_the_finalization`).
  The seeds of `erasure_around_damage_spares_only_unreadable_pages_which_a_restore_repairs` that start at level 2 now finalize before their erasure.
  All but the last file of any run have the same mark, so a recovery without a manifest copy also refuses the merge of such a partly expired run, as it did the run.
