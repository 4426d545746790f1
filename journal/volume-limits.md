# Known issues of volumes that no fix can remove

Each was examined again, by a model. The measurements are single runs on Linux 7.3.

## `sync` and `syncfs` of other processes, without `fuseblk`

A daemon can act only on a request, and the kernel sends a plain FUSE mount none for these calls.

| Idea | Result |
|---|---|
| Keep a mapped page dirty, and delay the reply to its writeback. | Tried. With such a page and a stopped daemon, `syncfs` returned after 1 ms. |
| A seccomp filter | It applies only to the descendants of the process that installs it. |
| Make each change durable before it returns. | That is `--no-trace`, at a commit for each `write`. It still misses a store to a mapping, which makes no system call. |

## A suspended machine

After it resumes, the kernel can schedule the engine before either watchdog. If the clock stood still, nothing on the machine shows that time has passed.
The engine answers from its own memory, so only a request to the cluster in each of its replies could prevent that, and the engine is unmodified.

## The kernel's cache in other processes

A load from a mapping, and `sendfile` of a cached page, send no request, and no flag of an open changes that. Only a running process can have those pages dropped, and none is left after a kill of both.
The kernel also drops no page that has a pending request. A third process would be reached by the same kill. Direct I/O for writable descriptors would remove one of three ways, and can leave a stale page in the command's cache.

| Further idea, not built | Why it fails |
|---|---|
| `FUSE_AUTO_INVAL_DATA`, with which each `read` checks the attributes' timeout | `sendfile` and mappings check nothing. Each write of the command would drop the file's cache. |
| An inode of their own for outside processes | The kernel has one cache of names for all processes. |
| In a partition, `process_madvise` on the command's mappings | It needs `CAP_SYS_NICE`, and frees only clean pages. A dirty one has the only copy of a change, which the volume must commit if the partition ends without a successor. |

`mappings_of_the_command_give_no_answer_while_the_supervisor_is_stopped` shows the case of a partition.

## Timers under tracing

`ptrace` stops a process at each signal, and has no option that exempts one. A faster guard only lowers the period at which a timer starves its process. [The alternatives to tracing](volume-process-tree.md) keep no process from surviving a kill.

## Paths that cease to lead to the volume

The kernel resolves the command's paths without a request, and tells no file system of a lazy unmount or of a rename above its mount. So no daemon can act before the next write.

| Idea | Result |
|---|---|
| No write permission below the mount | [Built](bugs/volume-command-wrote-below-a-removed-mount.md). It does not stop root. |
| A private mount namespace | It needs root, keeps other volumes' mounts alive, and hides the command's own mounts. Directories are shared by all namespaces, so a rename still takes effect. [A later variant](volume-confinement.md#root-after-a-lazy-unmount) stops root after an unmount. |
| `inotify` on each parent | It shortens the 100 ms to a wakeup, and still comes after the rename. |

After a rename, the old path does not exist. A write reaches the local disk only if a process creates that path again.

## What stays a known issue

These have a fix in principle, which needs root or changes what the command sees. Each has an expected-failure test.

- Under `--no-trace`, a new process can survive a kill of both `pagestore` processes, and `SIGCONT` resumes a process that the guard cannot trace. A PID namespace and the cgroup freezer would prevent them.
  The first was tried with `unshare --pid --fork --mount-proc`: a daemon that the stopped guard had never seen ended with the kill. But it had the id 16 inside and 25,960 outside, so a debugger or `pg_ctl` would
  address another process, and a debugger is the purpose of that option. The freezer was not tried. It needs a writable cgroup, which a sandbox that forbids `ptrace` hardly grants.

## The exit after `fsx`

It took 5 s because the FUSE library waited for the end of the connection. [A later fix](bugs/volume-unmounted-its-successor.md) stopped that wait. With the mount kept by another namespace and an open descriptor,
the exit took 20 ms. Both long runs of `fsx` were repeated later: they passed, and each exit took about 20 ms.
