# Bulk loads, scans and cold reads on a volume

## Problem

`pgbench -i` took 8.4 times as long as on a local disk, and scans reached 0.16 of its rate. A [profile](volume-syncs-and-leases.md#speed-before-these-changes) blamed the zeroing of new memory.

Every figure here is from a 32-core virtual machine with a load average of 70 to 370. Equal runs differed by a factor of two, and one load took 63 s instead of 9.
So the counts are reliable, and the gain of a single change in seconds is not.

## Where the time goes

Zeroing was not the main cost of a load. At scale 20, PostgreSQL causes 118,000 FUSE requests and waits for each. Its 33,000 table pages are each written twice, first as zeros.
Each write also invalidates the size that the kernel has cached, so the next `lseek` is a request. A write of zeros took 40 to 150 µs, against 9 µs on the local disk.
Sleeping and waking had more samples than zeroing.

## Changes

Single runs at scale 20, with temporary switches:

| Change | Its own effect | Kept |
|---|---|---|
| Unsynced changes are committed at 512 KiB instead of 128 KiB | 850 commits per load instead of 2,150 | Yes |
| Pages of scans and large writes leave the cache early | Zeroing fell from 19% to 2% of a scan's samples. A load took 8.5 s instead of 9.5, with 1.7 s of system time instead of 2.6. The scan's time was equal. | Yes |
| Read-ahead tolerates the distances and small reads of a parallel scan | 0.53 s instead of 0.84 | Yes |
| One FUSE thread instead of four, and two I/O threads instead of four | Measured together: 2.2 s of CPU time for the cold reads instead of 4.0, and 0.9 s for the scan instead of 1.9 | Yes |
| One I/O thread | 13,500 cold reads/s, against 19,000 to 32,000 with two | No |
| The FUSE thread polls for 100 µs before it sleeps | No gain in four loads, for about 4 s more CPU time. The *caller* still sleeps for each reply. An idle machine was not tried. | No |

Release builds before and after these changes, alternately, three times at scale 30:

| | Before | After |
|---|---|---|
| `pgbench -i` (s) | 26.9 (20.3 to 28.5) | 14.5 (13.4 to 15.5) |
| Cold scan (s) | 2.11 (1.83 to 2.88) | 0.97 (0.72 to 1.04) |
| Cold reads (tps) | 15,900 (13,800 to 16,100) | 14,700 (14,300 to 19,500) |
| Crash recovery (MB/s) | 15.8 (12.9 to 19.7) | 13.5 (12.6 to 14.9) |
| First query (s) | 0.27 (0.26 to 0.31) | 0.18 (0.18 to 0.21) |
| TPC-B, 32 clients (tps) | 2,095 (1,665 to 2,307) | 2,044 (1,895 to 2,412) |

The two builds also differ in the server, and the earlier one ran last in each round, at a rising load. The gain of cold reads in the single runs did not repeat.
Recovery was slower in each round, within overlapping ranges; the cause was not investigated. The [guide](../docs/guides/postgresql.md#speed) has the baselines.

The cost of the early eviction is that the first later write to such a page is sent whole. Direct reads are exempt, because the kernel has no copy of them.

## Why a load cannot reach 1.5 times this way

The target leaves 1.6 s beyond the local disk's 3.2 s, which is 14 µs per request. None of these was built:

- The kernel's writeback cache would merge the writes and keep the size. But it reorders them, so a version would no longer be a prefix of the system calls, and `ENOSPC` would arrive at `fsync`.
- FUSE over io_uring answers on the caller's CPU, without a wake-up of another. The test machine's kernel has it disabled.
- PostgreSQL 16 extends a table by many pages per call. Only 15 was measured.
