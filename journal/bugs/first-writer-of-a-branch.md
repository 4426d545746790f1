# `expected_epoch` 0 was fenced on a new branch

- **Found by** the tester who followed leads, a model.
- **Cause:** a branch starts with an epoch that no writer has opened. Caches need it to tell the branch's first version from that of another database.
- **Fix:** `expected_epoch` 0 also holds while that epoch is the current one and has no commit. Its token, the database id, identifies it. An undeleted or
  restored database that has had a writer gets another token, so it stays fenced. The first fix missed the restore, which a tester of the fixes, a model, found. The status still reports the epoch, and the documents now say so.
- **Cost:** none.
- **Tests:** `expected_epoch_0_opens_only_the_first_writer_of_a_branch`, `a_restore_keeps_whether_a_database_has_had_a_writer_and_who_pays_for_shared_layers`.
