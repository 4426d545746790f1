# The cost of a volume's sync with many open files

## Problem

A sync includes the changes of shared mappings, and FUSE reports no mappings. So the guard called `sync_file_range` on each file that was open for reading and writing, for each sync and every 100 ms.
PostgreSQL opens every table that way, and maps none. A study measured a fall from 745 to 937 inserts/s to 81, once idle sessions had read 8,400 tables.

## Options

| Option | Result |
|---|---|
| `syncfs` by the guard, which visits only dirty inodes | Not built. [It does not wait](volume-limits.md) for the writeback of FUSE, and the kernel can delay those writes beyond a later request. |
| Direct I/O, with which each new mapping causes a read request | Not built. Plain reads would lose the kernel's cache. |
| Report `mmap` through the seccomp filter | It misses a descriptor that the command sends to an untraced process, whose mapping a sync must include too. |
| **Also report `sendmsg`, `sendmmsg` and `io_uring_setup`** | Chosen. After control data or a ring, all open files count again. |

## Measurements

Debug builds, with a load average above 100. The syncs are one run of each build, with the median of 900 calls. `sendmsg` has the medians of three alternating runs.

| | Before | After |
|---|---|---|
| `fdatasync` with no other open file | 0.52 ms | 0.28 ms |
| `fdatasync` with 10,000 open files | 10.77 ms | 0.27 ms |
| CPU of the idle guard with those files | 9.3% | 0.3% |
| `sendmsg` of one byte | 1.5 to 2.0 µs | 26.9 to 28.5 µs |

PostgreSQL itself was not measured again. It sends its replies with `send`, which is not reported. A program that uses `sendmsg` for each reply pays that cost, which keeps the guarantee for passed descriptors.

## Limits

- The cost follows the open files that were ever mapped, not their changes. A program that uses `io_uring` or passes descriptors gains nothing.
- A process outside the command that takes a descriptor with `pidfd_getfd`, which needs the rights of a debugger, is not noticed. Only a sync of that file covers its mapping (`sync_covers_a_mapping_of_a_descriptor_that_a_debugger_has_taken`, an expected failure).
  It was the only loss among 21 ways to change a file (threads, inherited and passed descriptors, namespaces, `mprotect`, `mremap`, `io_uring`), each followed by four kinds of sync of another file and a kill.
