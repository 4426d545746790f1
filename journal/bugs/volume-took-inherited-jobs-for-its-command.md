# A volume took inherited jobs for its command

- **Found by** the tester of volumes, a model.
- **Symptom:** in a container, the `pwrite` and `syncfs` of a background job returned during a partition, and the write was lost. Such jobs were also paused and killed with the command.
- **Cause:** each descendant of the daemon was assumed to have the seccomp filter. But a container's first process inherits orphans, and `exec` keeps children.
- **Fix:** a change skips its own commit only if the thread's `TracerPid` is the guard, on every kernel. Signals go to the guard's descendants.
- **Also:** the daemon read `/proc/ID/stat`, which waits for a lock that a process holds during `exec`, when it can itself wait for the volume. It reads `status`.
- **Cost:** where the kernel negotiates `FUSE_HAS_SYNCFS`, other processes' changes wait for their commit, as the guide says.
- **Test:** `inherited_child_of_the_supervisor_is_no_part_of_the_command`.
