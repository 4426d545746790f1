# Data three times the memory, on one disk

## Problem

`reference-disk` collapsed: 46% of reads missed, the disk was saturated, queued requests took memory from
the cache, and more reads missed. Reads and bulk commits reached the 30 s timeout.

## The limit

The virtual disk serves one request at a time: about 10 µs per 8 KiB read and 0.55 ms per MB written. A
model of the workload's distributions gives these page misses per second, without the busy databases:

| Cached pages, MiB uncompressed | 700 | 1,100 | 1,500 |
|---|---|---|---|
| Ideal, by known frequency | 40,000 | 29,000 | 23,000 |
| LRU | 55,000 | 43,000 | 34,000 |

A page at the boundary is read once in 9 s, so no policy can learn the ideal within a run. The busy databases
add about 10,000 misses/s, and small deltas 3,000. With 450 MB/s of writes and 120 MB/s of compaction
reads, that is about 90% of the disk on a quiet host. `fio` with that mix and no server reached only 27,000
to 36,000 reads/s, at a median of 5 ms, in nine runs while the host was busy. A miss also costs a
reactor about 30 µs, so six reactors are 75 to 90% busy, with a flat profile: 45% kernel, 10% cache lookups.

## Changes

Single local runs on a host whose speed varied by a third, so counts are firmer than times.

| Change | Effect |
|---|---|
| Pages stay compressed in the cache | A 30% compressible page occupies 6 KiB, not 8. Not measured alone. |
| A search does not count the page that it fetched as used again | Every miss had been promoted, which made the policy LRU: 28.5% page misses against about 24%. It was also why scans evicted the working set. |
| The cache of small blocks has a larger probationary part | Dead blocks had filled its protected part. Small-chunk misses per read halved. |
| Layer files are built in 256 KiB pieces | Buffers of 36 MB did not fit the fragmented heap, which caused purges and a fifth of the background CPU in page faults. Purges continued (20 in a run, against 26), so that was not the only cause. |
| One excess over the memory limit is counted once | It had been added every 10 ms until the cache shrank. The most withheld fell from 810 to 236 MiB. |
| Reserve reactors stay unused while the pools are busy | They had starved flushes. |
| **Ingest yields when many databases' reads are slow** | Read p99 fell from 29 s to 2.9 s on a slow host, and to 17 ms after the first 3 s on a faster one. Bulk commits fall behind: 23 to 28 s against 20 to 28 s. |

The last is a choice of who loses when the disk cannot carry both. Reads are the main job, and a bulk
load must not raise other databases' latency. Delaying flushes or compactions instead would hold memory and
lengthen reads. The signal counts databases so that one scan cannot slow an innocent sender.

The generator distorted these runs: its backlog of commits made it fault in huge pages, for a send lag of
6.6 ms at p99. Without huge pages that is 0.12 ms.

## Not taken

- More concurrent reads from object storage on a small server, weighted by size. On `small-disk.toml` the tail reads'
  p99 was 292 and 74 ms against 127, and commit p99 24 and 30 ms against 12.
- A separate cache for volatile databases. The page misses already match the model, so their dead entries cost little.
- Using the reserve reactors while the pools are busy. The server then used 7.4 CPUs, not 6.7, and the disk's latency rose from
  1.4 to 2.7 ms at the same 46,000 to 49,000 reads/s. Read p99 was 8.2 s against 3.6 s (one run each). The disk is the limit.
- No discards in the object server. Neither this workload nor `small-disk.toml` changed beyond the noise. Steps below 1 MiB cost
  more in all: 0.5 ms per MiB in steps of 1 MiB, and 1.8 to 2.9 ms in steps of 128 KiB.

## What the disk does

Requests per second in the 4 s after a shift of the working set, from the block layer's tracepoints, with the bulk senders slowed:

| Request | Count |
|---|---|
| Reads of pages | 57,000 |
| Reads of small chunks | 10,000 |
| Writes up to 16 KiB: segments, erased headers, inodes | 4,400 |
| Cache flushes | 1,200 |
| Larger reads and writes | 1,800 |
| Discards | 200 |

Each PUT and each DELETE is a write, an inode write and a flush. One `syncfs` per list of deletes would save an estimated 6 to 8% of
the disk, but it waits for every other writer of the file system. It was not built.

A reactor spends 54% in system calls (30% sending, 11% submitting reads, 7% receiving), and 24% finding and replaying pages.

## The budget

`fio` alone, with the server's queue depth and 6.5 KiB reads, in two runs of 3 s each:

| Beside the reads | Reads/s |
|---|---|
| Nothing | 75,000; 78,000 |
| 800 writes of 12 KiB per second, each with `fdatasync` | 66,000; 80,000 |
| 200 MB/s of large writes | 56,000; 61,000 |

The workload needs 50,000 to 55,000 reads/s in the steady state, of which 6,000 to 10,000 are for the busy databases. At its full rate it also
writes over 480 MB/s: the log, and each layer twice. That is about 70% of the disk for reads and 55% for writes. After a shift, the server
reached 77,000 reads/s, which is the figure of `fio`.

A simulation of the other databases' reads, with a cache of 133,000 pages, shows that the replacement policy has little left to give:

| Policy | Misses/s from 3 s on | In seconds 0, 1, 2 and 3, thousands |
|---|---|---|
| That of `quick_cache`, starting full of unread pages | 38,700 | 88, 68, 60, 53 |
| Five other sizes of its protected part and ghost list | 38,700 to 40,800 | at best 84, 65, 56, 50 |
| Exact decayed frequency, starting empty | 38,100 | 78, 51, 44, 42 |
| The same with each database's read rate as a prior | 37,400 | 78, 51, 43, 40 |
| That of `quick_cache`, with 170,000 pages | 34,000 | 87, 67, 59, 52 |

## Reacting to a backlog

The limit on senders took 1.6 s to reach its minimum, while compactions went on. Each row is one or two local runs.

| Change | Result |
|---|---|
| Congestion from a quarter of slow reads, not half, and the minimum at once from three quarters | Steady read p99 of 2 to 8 ms on a quiet host. But `analytics.toml`, whose point reads do not need the protection, was throttled in every burst: bulk p99 561 and 1,055 ms, against 112 with no pacer. Dropped. |
| **The minimum at once, and compactions wait, when a quarter of the reads take over 10 ms** | Chosen. Only a backlog causes such waits. In alternating full runs, read p99 was 688, 1,367 and 453 ms on 4c93d0d, and 43, 272 and 306 ms on 782555b, which has other changes too. Bulk commits timed out in all six. |
| One thread, not eight, for a checkpoint's deletes | No difference in read p99, or in one client's commit p99 (2.4 against 2.6 ms). Dropped. |

## What remains

The first 3 to 5 s, while the cache is cold, build a backlog of 1 to 3 s. Afterwards neither the disk nor the reactors
have the slack for a p99 of 2 ms. A second disk for the object server would remove over half of the writes.
That is not enough: in one local run of 30 s with objects on tmpfs, read p99 from 3 s on was 10 to 26 ms, the disk was still 96% busy, and bulk commits were 11 s behind.
At half the rate on one disk, a trace showed that reads above 2 ms were issued behind about 1.2 MB of writes and 0.3 MB of discards, against 0.2 and 0.07 MB for reads below 1 ms.
