# A volume's command wrote to the directory below the mount

- **Found by** the tester of volumes, a model.
- **Symptom:** started in its mount point, a command wrote relative paths to the local disk and exited with 0. With the mount point `.`, `syncfs` made no commit. With `TMPDIR` on the volume, the start hung.
- **Cause:** paths were resolved on either side of the mount without regard to it. A working directory is an inode, which a mount does not change, and the daemon created its lock file in a mount that nobody served yet.
- **Fix:** the mount point and `TMPDIR` are canonicalized before the mount, and a `TMPDIR` on the volume is replaced by `/tmp`. The guard enters the working directory again.
  It proves that it has opened its own mount by the lookup of a name that only its supervisor answers.
- **Cost:** none.
- **Tests:** `command_that_starts_in_the_mount_point_writes_to_the_volume`, `temporary_directory_of_the_command_may_be_on_the_volume`.
