# A copy redirected a link into an unrelated volume to its own files

- **Found by** the tester of clients, a model.
- **Symptom:** a tablespace was the mount point of a second volume, or a bind mount of a subdirectory of the original. The branch's link led to its own root directory, where crash recovery built the table from the WAL alone: 57 of 10,001 rows.
- **Cause:** the first path on the device of any volume counted as the original's root directory.
- **Fix:** it counts only if a guard with the family's name has that root directory open, or if it is the copy's own. Any other such link is disabled, with the warning.
- **Rejected:** the family in the mount's source. The mount precedes the read of the superblock, so that a node which cannot mount fences nobody.
- **Cost:** a link into the mount of an original whose guard is in another PID namespace is disabled, not redirected.
- **Test:** `link_of_a_copy_is_redirected_only_from_a_mount_of_the_root_directory_of_its_original`.
