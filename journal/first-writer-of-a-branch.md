# `expected_epoch` 0 was fenced on a new branch

- **Found by** the tester who followed leads, a model.
- **Cause:** a branch starts with an epoch that no writer has opened. Caches need it to tell the branch's first version from that of another database.
- **Fix:** `expected_epoch` 0 also holds while that epoch is the current one and has no commit. Its token, the database id, identifies it. An undeleted database
  that has had a writer gets another token, so it stays fenced. The status still reports the epoch, and the documents now say so.
- **Cost:** none.
- **Test:** `expected_epoch_0_opens_only_the_first_writer_of_a_branch`.
