# A volume's guard ran out of descriptors, and closed them late

- **Found by** a tester of volumes, a model. The fixes for [mappings](volume-sync-omitted-mappings.md) and for [untraced daemons](volume-answered-after-its-lease.md) caused all four.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Beside 7,200 open tables, a commit of PostgreSQL took 0.5 s instead of 15 ms. | The guard had one descriptor table for the files of all processes. It opened those above its limit again for each sync. | It adds tables as it needs them, each with its own threads (`unshare(CLONE_FILES)`). The repeated opens and the reserve are gone. | `sync_covers_more_mapped_files_than_one_process_can_keep_open` |
| Under `--no-trace`, 300 connections made `fsync` fail, and PostgreSQL panicked. | The pipes for those processes filled the same table. | They have such tables too, so the first one stays free for the scan of `/proc`. | `untraced_processes_beyond_the_descriptor_limit_fail_no_sync_and_end_with_the_guard` |
| A write got `ENOSPC` after the deletion of a file. | The guard's `close` was queued behind a writeback that waited for a commit. | Opens and releases have their own socket and threads. | `guard_closes_a_deleted_file_while_a_writeback_waits_for_a_commit` |
| `fstat` reported 2 links for a file with one, about 3 times in a million calls. | Each reply to the guard had one more link, and the kernel shares the inode. | Only a file that has lost one of several links gets it. | `open_by_the_guard_changes_no_link_count` |

- **Failed:** the first version hung in the random test. A signal handler ran on a thread of another table, where the number of its pipe was closed, so the guard missed `SIGCHLD`. Those threads block all signals.
- **Rejected:** `syncfs` needs no descriptors, but takes a lock for which a remount can wait, and recent kernels do not let it wait for FUSE. Only a process with `CAP_SYS_RESOURCE` can raise its hard limit.
- **Cost:** four threads per table, and two more thread switches in each writeback, which overlaps its commit.
- **Left:** an `fstat` that overlaps the guard's open of a file that has lost a link can still report one link too many (`open_by_the_guard_changes_no_link_count_after_the_removal_of_a_link`).
