# Syncs of a volume omitted shared mappings

- **Found by** the tester of volumes, a model. That `syncfs` outside the command had no effect was a known issue.
- **Symptom:** `sync MOUNT_POINT`, or an `fsync` of another file, lost a change of a mapping that was 2 s old. `syncfs` skipped a mapping whose path had been removed, and followed a link of that name as root.
  On a full volume such a change was lost without an error, or a `sync` killed the command.
- **Cause:** FUSE reports no mappings. Only the intercepted `syncfs` looked for them, by the paths in `/proc/ID/maps`. A writeback that got `ENOSPC` made the kernel drop the change.
- **Fix:** the daemon answers opens, and so knows the files that can have a writable mapping. For each sync, and every 100 ms, the guard calls `sync_file_range` on them, concurrently with the commit.
  It opens them by handle in a virtual directory. A page without space stays in the daemon's memory, and syncs fail with `ENOSPC` until it is stored or truncated.
  As root with loop devices the mount is `fuseblk`, to which Linux 6.18 and later pass every `sync` and `syncfs`.

| Rejected | Reason |
|---|---|
| `FUSE_NOTIFY_INVAL_INODE` | It drops the file's whole cache at each sync, and a daemon that is killed in that call never ends. |
| `fsync` by the guard | A sync holds its inode's lock, so two of them would deadlock. A lookup in the root directory has the same problem. |
| A scan of `/proc/ID/maps` for each sync | It takes milliseconds, and misses other PID namespaces. |
| A writeback that waits for space | `munmap` would hang before the program could delete anything. |

- **Follow-up, found by the random test:** `link` got `ENOENT`. The guard's lookup returned the count after an `unlink` whose reply was pending, and the kernel then decremented it to 0.
  Replies to the guard have one more link, and are not cached. A concurrent `stat` by another process can still cause that error for 200 ms. Test: `open_file_can_be_linked_again_after_the_removal_of_a_link`.
- **Three regressions, found by the tester of this fix:**
  - Killed as the last process of its mount namespace, the daemon never exited. The last unmount of `fuseblk` waits for a reply, and the exit ran it before it closed `/dev/fuse`. The daemon keeps a descriptor
    of its namespace, which reverses that order. Test: `killed_instance_exits_as_the_last_process_of_its_mount_namespace`.
  - Without `CAP_DAC_OVERRIDE`, one open file with mode 0 failed every sync. The guard sees such a file as readable by its owner, and opens it as that user. Test: `open_file_that_the_guard_has_no_permission_for_fails_no_sync`.
  - The guard's open breaks a write lease (`F_SETLEASE`) of the command. [That has its own fix](volume-guard-broke-file-leases.md).
- **Cost:** each open is a request. A sync makes one system call per file that is open for reading and writing. A machine-wide `sync` waits for a `fuseblk` volume that has unsent changes, or whose daemon is stopped.
- **Left:** without `fuseblk`, as in most containers, `sync` and `syncfs` outside the command or under `--no-trace` still do nothing. A failed `syncfs` returns its error only on x86-64, and elsewhere ends the command.
  Kernels before 6.16 end a writeback before the daemon has it. A `statfs` after the writeback covers that, but no such kernel was available for a test.
- **Tests:** `volumes/mappings.rs`, `syncfs_outside_the_command_waits_for_the_changes_of_the_command`, `volumes/random_faults.rs`.
