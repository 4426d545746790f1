# One damaged page kept the expired data of its whole partition

- **Found by** an earlier check, by a model, as a documented limit.
- **Cause:** only an image lets garbage collection drop a file, and an image needs every page of its partition. A damaged recent delta also kept all later ones, in every partition.
- **Fix:** each erasure prunes the intact expired files that the damage keeps, newest first. The last expired records of a readable page become one image of it, and records
  below such an image are removed. An unreadable page keeps all its records, so restoring the object repairs it. A pruned file has the LSN range and the position of its input.
- **Failed:** `db compact` reads damaged layers again, and ended at that error before it had pruned anything. A tester of the fixes, a model, found that. It now reports the error last.
- **Rejected:** images of the ranges between unreadable pages. A missing file with scattered pages would leave thousands of tiny partitions, which never merge again.
- **Limit:** this needs format level 3. See `recovery-revives-pruned-history.md`.
- **Cost:** while the damage lasts, each erasure reads the indexes of those files, and rewrites the ones with unused records.
- **Tests:** `a_damaged_page_does_not_keep_the_expired_data_of_other_pages`, `erasure_around_damage_spares_only_unreadable_pages_which_a_restore_repairs`.

## Files below and beside the damaged one

| What stayed | Fix | Test |
|---|---|---|
| The expired part of a run of recent deltas with a damaged file, which cannot be split | Its intact files are pruned in place. The expired records of a page become an image at `oldest_lsn`. | `a_damaged_recent_delta_does_not_keep_the_expired_part_of_its_flush` |
| The earlier records of a readable page whose last change is in the damaged file | They become a base that is computed backwards from the retained page and that file's records, so it has no overwritten byte. A replay checks it. | `a_page_whose_last_change_is_in_a_damaged_file_loses_its_earlier_records` |

- **Failed:** the first version also computed a base for an image that the damaged delta spans, although those records do not apply to it. That changed a retained image.
  `pruning_below_and_beside_damage_changes_no_version_of_a_database_or_its_branch` found it before it was committed.
- **Failed:** a reviewer, a model, found two more mistakes before the release.
  - A base in an image file was stored as a whole page, so a sparse image grew ninefold without compression (`a_pruned_image_keeps_its_sparse_encoding`).
  - A recovery without the manifest and all its copies could start from a pruned image, and so revive expired versions with wrong pages. It now refuses that image,
    as it did a pruned delta (`a_pruned_image_is_no_base`).
- **Checked:** `random_damage_and_erasure_change_no_retained_version_of_any_branch` damages and restores random bytes between expiries, branches and moves, and compares every version with the reference.
  One run of 2,000 seeds passed.
- **Rejected:** a base below two damaged files. It could change the page at the end of the first, whose cached result a branch shares.
- **Remains:** the damaged object stays whole, since the manifest has the checksums of its original bytes, and a restore of the object brings all of them back
  (expected failure `a_damaged_file_loses_the_expired_data_of_its_readable_pages`). A readable page also keeps its earlier records if its last changes are in two damaged files or in more than two
  chunks, or if an overwritten byte has carried into a remaining one in an `add`.
