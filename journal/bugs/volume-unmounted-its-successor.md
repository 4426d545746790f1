# A fenced instance unmounted its successor

- **Found by** the tester of public reports, a model.
- **Symptom:** after `umount --lazy` and a new start on the same path, PostgreSQL ran and committed on the local disk. Under `--no-trace`, a plain `umount` did the same.
- **Cause:** the FUSE library unmounts by path, and nothing noticed that the path had ceased to lead to the volume.
- **Fix:** the supervisor compares the path's device with its own before the command starts, at each change of the mount table, every 100 ms, and at the end. A difference ends the command with exit code 1.
  It unmounts only its own device. The guard always keeps the root open, so a plain `umount` fails.
- **Left:** the command runs until the supervisor has seen the change: for a wakeup after an unmount, and up to 100 ms after a rename. A write in that time reaches the local disk.
  The exit code then reports the failure, and the next start refuses the directory, which is not empty.
  A private mount namespace would close that window, but needs root and hides the command's own mounts.
- **Cost:** a `statx` every 100 ms. A renamed parent directory ends the command, and leaves a stale mount at the new path.
- **Tests:** `command_ends_when_its_path_ceases_to_lead_to_the_volume`, `fenced_instance_leaves_the_mount_of_its_successor`.
