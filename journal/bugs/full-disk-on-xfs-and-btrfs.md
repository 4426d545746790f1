# A full XFS or btrfs disk stopped nodes for good

- **Found by** the tester of outside services, a model.
- **Symptom:** a page server could not start on a full XFS cache disk. On btrfs, the object server could not delete, and a log server stayed `failed`.
- **Cause:** the direct I/O probe creates a file, and any error was fatal. The other two assume that an overwrite needs no space.
- **Fix:** the probe falls back to an existing file. The object server and the log server turn copy-on-write off for their directories.
- **Cost:** btrfs keeps no checksums of those files; the stored formats have their own.
- **Remains:** files that earlier releases created on btrfs, snapshots, and ZFS.
- **Tests:** `full_or_read_only_disk_has_the_same_alignment`. The btrfs part needs a mounted file system, and has no test in the project.
