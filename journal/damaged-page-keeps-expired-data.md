# One damaged page kept the expired data of its whole partition

- **Found by** an earlier check, by a model, as a documented limit.
- **Cause:** only an image lets garbage collection drop a file, and an image needs every page of its partition. A damaged recent delta also kept all later ones, in every partition.
- **Fix:** each erasure prunes the intact expired files that the damage keeps, newest first. The last expired records of a readable page become one image of it, and records
  below such an image are removed. An unreadable page keeps all its records, so restoring the object repairs it. A pruned file has the LSN range and the position of its input.
- **Failed:** `db compact` reads damaged layers again, and ended at that error before it had pruned anything. A tester of the fixes, a model, found that. It now reports the error last.
- **Rejected:** images of the ranges between unreadable pages. A missing file with scattered pages would leave thousands of tiny partitions, which never merge again.
- **Remains:** the damaged object stays whole, since the manifest has the checksums of its original bytes. A readable page whose last change is in it keeps the records below that
  change until its next one expires. A damaged run of recent deltas is not split, so its expired part stays until all of it has expired. Files of version 1 cannot state that they are pruned, so this needs format level 2.
- **Cost:** while the damage lasts, each erasure reads the indexes of those files, and rewrites the ones with unused records.
- **Tests:** `a_damaged_page_does_not_keep_the_expired_data_of_other_pages`, `erasure_around_damage_spares_only_unreadable_pages_which_a_restore_repairs`.
- **Expected failures:** `a_page_whose_last_change_is_in_a_damaged_file_loses_its_earlier_records`, `a_damaged_recent_delta_does_not_keep_the_expired_part_of_its_flush`.
