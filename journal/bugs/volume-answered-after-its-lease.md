# A volume answered after its lease had ended

- **Found by** the tester of volumes, a model. The rewind and the daemon under `--no-trace` were known issues.
- **Symptom:** the `SIGCONT` of a logout resumed a fenced PostgreSQL for good. Processes outside the command read old content from a partitioned or killed mount.
  A partitioned instance answered for 10 s after a rewind. Under `--no-trace`, a daemon survived the kill of both `pagestore` processes.
- **Cause:** the lease was enforced once, by one `SIGSTOP` at its expiry, and only for the command. The kernel cached attributes for a year, and opened files without a request.

| Who could answer | Fix |
|---|---|
| The command | `SIGSTOP` is repeated, and the guard resumes no tracee. Under `--no-trace` it traces the processes for the duration of the pause. |
| Other processes | Requests wait for the lease. The guard drops the pages of their open files with `posix_fadvise`, which unlike a FUSE invalidation waits for no held read. A clean end invalidates everything. |
| An instance beside a rewind | The client recognizes a volume, and applies a successor's rule. The model has that property, and a mutation for it. |
| An untraced daemon | Each process owns a pipe of the guard with `F_SETSIG` of `SIGKILL`. A PID namespace would have no window, but needs root and changes the ids that a debugger and `pg_ctl` use. |

- **Found by the random test:** after a kill of both processes, the kernel's cache still answered, and a successor on the same machine does not wait for the lease.
  So attributes are cached for 200 ms, that successor waits 250 ms, and other processes' read-only descriptors use direct I/O (Linux 6.6).
- **Left:** after such a kill, another process's *writable* descriptor still reads cached pages; that has an expected-failure test. Direct I/O for it can leave a stale page in the command's cache,
  and `FUSE_AUTO_INVAL_DATA` drops a file's cache after each write. A process's own mappings are beyond any file system.
  Under `--no-trace`, a process that the guard's scan has not seen survives, and where `ptrace` is forbidden a `SIGCONT` gains up to 100 ms.
- **Follow-up, found by the tester of this fix:** `sendfile` read cached pages through a descriptor with direct I/O, whose file the guard did not know. It knows every file that an outside process reads.
  After a kill of both processes, such a call still answers (`killed_mount_gives_no_answer_through_sendfile`).
- **Cost:** a rewind of a volume that was not ended cleanly takes 11 s. Rewinds of other databases with pages of 8 KiB make two more requests.
- **Tests:** `volumes/leases.rs`, `volumes/random_faults.rs`.
