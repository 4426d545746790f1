# The kernel kept wrong attributes of a volume's files

- **Found by** the testers of volumes and of contracts, both models.
- **Symptom:** after a failed `fallocate`, appends landed in the middle of the file. `du` counted truncated blocks. The handle of a deleted file opened another file. `fallocate -l 200T` never returned, even after `SIGKILL`.
- **Cause:** an inode changed without the kernel's knowledge: by the completed steps of a failed request, by reclamation, and by reuse with generation 0. The limits were checked per step.
- **Fix:** `fallocate` checks its end and the free space first, stops at a fatal signal, and restores the size after a failure. Attributes of an untrimmed file are not cached.
  An inode gets a new generation whenever the kernel obtains it anew.
- **Rejected:** `FUSE_INTERRUPT` also reports harmless signals and pauses, at which no local file system fails an allocation.
- **Cost:** a handle is stale once the kernel has evicted the inode, even if the file is looked up again.
- **Tests:** the last four of `volumes/files.rs`.
