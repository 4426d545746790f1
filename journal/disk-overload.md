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

## With the scheduler, and without the ingest pacer

The first version with one scheduler and one memory pool collapsed. Each row is one local run of about 25 s with objects on tmpfs, and includes
the rows above it. Most runs shared the machine with compilers, and each had several changes, so **no change was measured by itself**.

| Changes | Reads served, k/s of 150 | Ingest, MB/s of 205 | Cache, MiB | Observation |
|---|---|---|---|---|
| None; refused reads are not retried | 68 to 131 | 93 to 220 | 630 to 890 | 1.4 M reads refused. 46 layers of the load got no local copy. |
| Retries as documented, [chunk groups](read-cache.md#chunk-groups), pieces of 256 KiB | 11 to 127 | 20 to 233 | 660 to 1,120 | A "saturated" disk did 100 reads/s. |
| A task per waiting read, no overflow to the store, 2 s for a local copy's memory | 34 to 89 | 55 to 199 | 770 to 1,020 | No reads from the store, but 11,000 disk reads/s at 0.2 ms. |
| **A queue per reactor**, and [shrinking by address](heap.md#shrinking-the-cache-by-address) | 88 to 156 | 152 to 212 | 750 to 1,080 | The disk is really saturated, at 45,000 to 72,000 reads/s. Compaction falls behind. |
| Compactions release memory layers and yield for 1 ms, not 4; 7,500 open files, not 2,500 | 150 until the shift | 205 | 1,150 to 1,330 | p99 0.5 to 1.7 ms from 1 to 16 s. After the shift at 20 s, 200,000 refusals/s and no recovery. |
| Bounded retries, file buffers that compactions cannot exhaust, fewer sweeps | 124 to 163 | 205 | 970 to 1,240 | It recovers from a backlog at full ingest. |

**Why one queue failed.** A permit was granted to a future that only its connection polls, and that connection waited for a turn. With a task per
read, the permits piled up at the reactor with the longest run queue instead, and each read took one lock a dozen times. A reactor now starts its
next queued read when it collects a completion.

**Retries.** Faster backoff still left 300,000 refusals/s, because the backlog was large. A delay in proportion to the backlog cut them to
under 90,000, but reads then slept for up to 30 s after the recovery. Now 64 calls of a database retry at once, and each completion starts the next.

### Against 0.1.0

Three alternating runs of 28 s on an otherwise idle machine:

| p99 from 3 s on, ms | 0.1.0 | ba3ea00 |
|---|---|---|
| Large databases' reads | 9.4; 43; 19 | 312; 10.5; 4,099 |
| Medium databases' reads | 19; 55; 39 | 20; 4.5; 57 |
| Small databases' reads | 9.7; 31; 9.7 | 6.0; 4.1; 7.2 |
| Bulk commits | 12,806; 14,544; 9,335 | 41; 35; 2,571 |
| Pages that needed I/O, M | 1.48; 1.51; 1.49 | 1.34; 1.29; 1.38 |

Neither passes. 0.1.0 gave up the bulk commits, and the scheduler gives up the reads of the heaviest databases. Afterwards the turns of a connection with a
backlog were made longer, since by calculation they carried less than the busiest database's rate. In three [full runs](../docs/performance.md) of that
version, the large databases' p99 was 6.1, 1,589 and 722 ms, so a gain is not established. The move of a busy database started a backlog in all three.

### What still limits it

- The disk does 42,000 to 54,000 reads/s, 220 MB/s of compaction reads, 230 MB/s of writes and 50 MB/s of discards. By the costs above that is 70 to 85% of its
  time. A shift of the working set needs more than the rest, and the disk's capacity varies by a third with the host.
- A backlog feeds itself. Compactions hold their buffers longer, the cache loses 200 to 300 MiB, and more reads miss.
- A reactor spends 54% in the kernel: 24% sending, 14% submitting reads, 11% waiting and 8% receiving. Finding and replaying pages takes 22%.

Not built: a slab allocator for cached pages, which would save the 6.5% that their size class wastes; reading ahead in a database that has just become busy; and
a cache of each page's latest version, estimated at 15% of a reactor's time, which would hold changed pages twice for reads of history.
