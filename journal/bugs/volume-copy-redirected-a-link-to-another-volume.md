# A copy redirected a link into an unrelated volume to its own files

- **Found by** the tester of clients, a model.
- **Symptom:** a tablespace was the mount point of a second volume, or a bind mount of a subdirectory of the original. The branch's link led to its own root directory, where crash recovery built the table from the WAL alone: 57 of 10,001 rows.
- **Cause:** the first path on the device of any volume counted as the original's root directory.
- **Fix:** it does not count if it is no root directory, or if a guard of another family has it open. Such a link is disabled, with the warning.
- **Rejected:** the family in the mount's source. The mount precedes the read of the superblock, so that a node which cannot mount fences nobody.
- **Failed,** as the tester of this fix, a model, found: requiring a guard of the same family. A branch then did not start if its original had crashed, was restarting, or ran in another PID namespace.
  Without a visible guard, the evidence is now that the copy has the same path, other than the root directory.
- **Replaced:** an unrelated volume without a visible guard still counted as the original if the copy had the linked path too. [The mount's type](../volume-confinement.md) now has the family id (`link_of_a_copy_is_not_redirected_from_the_stale_mount_of_an_unrelated_volume`).
- **Tests:** `link_of_a_copy_is_redirected_only_from_a_mount_of_the_root_directory_of_its_original`, `link_of_a_copy_is_redirected_from_the_stale_mount_of_its_original`.
