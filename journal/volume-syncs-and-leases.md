# `sync` on a volume, and the lease of an instance

## `sync` and `syncfs`

Both returned before the changes were durable, and 4 of 4 kills lost them. The kernel sends `FUSE_SYNCFS` only to virtiofs, to `fuseblk` in recent releases,
and to privileged mounts that negotiate `FUSE_HAS_SYNCFS`. The test machine's Linux 7.3 sent none.

| Option | Result |
|---|---|
| A permanently dirty page, whose writeback the daemon delays | Not built. Recent kernels mark FUSE with `SB_I_NO_DATA_INTEGRITY`, and do not wait for its writeback. |
| `fuseblk` | Not built. It needs a block device, which a container lacks, and a recent kernel. |
| Every change is durable before its reply | It costs a commit per write. Chosen for processes outside the command. |
| Seccomp user notification | It needs no privilege, but reaches only the command's processes. Chosen for those. |

- The guard, not the daemon, calls `fsync` before it resumes a call. A daemon that is killed in a call on its own mount would wait forever.
- The guard first syncs the files of shared mappings, because the kernel has their dirty pages.
- `sync` cannot fail, so a closed listener would look like success. The daemon therefore keeps a copy of it.

This left two gaps, of which [tracing](volume-process-tree.md) has closed the second. A `sync` outside the command does not cover the command's changes, or dirty mappings. And a signal handler without `SA_RESTART` can interrupt a suspended call:
until the guard has received it, or at any time before Linux 5.19. `syncfs` then reports `EINTR`, but `sync` reports nothing.

## The lease

A partitioned instance was paused after 10 s, but its successor started at once. So the first could answer stale rows for 10 s. Now the successor waits for that lease.

| Option | Result |
|---|---|
| Delay only the successor's syncs | Recovery begins with a sync, and asynchronous commits are visible without one. |
| Renew the lease with commits, so that an old crash needs no wait | An idle volume would never be idle, and the decision would compare clocks. |
| A shorter lease | Failovers would pause the engine. |
| Wait 11 s, unless the predecessor has provably ended | Chosen |

- A flag for a clean end is not enough, because a rewind restores an old one. The record therefore names its writer epoch.
- Epochs were assumed to be consecutive, but they jump after an attach. So the fence is conditional on the epoch that it replaces.
- A rewind was assumed to take one epoch, but can take two. A record is therefore trusted up to two epochs later, which is too few to hide another instance.
- A boot id and an absent process id do not prove an end, because clones of a virtual machine share the boot id. A released lock on a file with a random name does.
- The daemon alone enforced the lease, so a stopped daemon left the engine running. Now the guard enforces it too.

A virtual machine that resumes from a suspension can still answer for one check interval of 100 ms, or for the rest of the lease if its clock stood still.

## Speed before these changes

One round of `compare.py postgresql --scale 30 --duration-s 2`, with a release build, on a 32-core machine whose CPUs and disk compilers were using (load average 16):

| | Local disk | Volume |
|---|---|---|
| TPC-B at 1, 8 and 32 clients (tps) | 273, 1,549, 4,849 | 168, 819, 1,795 |
| `pgbench -i` (s) | 4.42 | 37.3 |
| Crash recovery (MB/s) | 23.2 | 6.15 |
| First query (s) | 0.096 | 0.285 |
| Cold reads, 32 clients (tps) | 42,857 | 9,019 |
| Cold scan (s) | 0.64 | 3.96 |

So the development build did not cause the [earlier gaps](volumes.md#first-figures).

A profile of the daemon at scale 20, under similar load, had 73 to 78% of its CPU time in the kernel. The largest item was the zeroing of newly mapped memory: at least 19% of the samples
in `pgbench -i`, 24% in cold reads, and 47% in a cold scan. The likely cause is that the daemon's cache grows by a second copy of pages that the kernel caches too.
Evicting a scan's pages once they are delivered would reuse that memory. [That was done later](volume-speed.md).
