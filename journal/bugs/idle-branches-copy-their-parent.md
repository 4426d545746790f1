# Idle branches with a retention copied their parent

- **Found by** the tester who adapted public failure reports, a model.
- **Symptom:** 30 branches without a commit stored 31 times their template, in which no page had been overwritten.
- **Cause:** an erasure replaced every expired delta by an image, because a descriptor does not say whether a delta has overwritten records.
- **Fix:** before an erasure, an attachment examines its inherited deltas. For pages that have only an image, the index suffices. A partition keeps its deltas if each has one record per page, no shrink and no commit
  after the branch point, lies within the partition, and has no page in common with another or with the image. Anything unknown or damaged is replaced as before, and `db compact` examines nothing.
- **Rejected:** one decision for the whole branch, since a single overwritten page, such as SQLite's first, would copy everything. A flag in the descriptor, which needs a format change and would not cover existing files.
- **Cost:** each attachment that erases reads the indexes of its inherited deltas once, and the records that are not images. The erasure waits for that, and other compaction does not.
- **Remains:** a partition with overwritten data must be rewritten, and each branch does that for itself. It cannot adopt its parent's image, because the search for references relies on inheritance only at the creation.
  So is a partition that an unpartitioned delta overlaps.
- **Tests:** `a_branch_with_a_retention_keeps_sharing_the_files_without_overwritten_data`. `a_branch_with_a_retention_replaces_the_files_with_overwritten_data` and
  `the_files_that_a_branch_keeps_sharing_have_only_data_that_it_can_read` check the erasure; the second searches all listed files for the markers of random histories.
