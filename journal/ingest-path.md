# The cost of ingest

## Problem

Ingest of 200 MB/s took 4.5 cores on a busy host, and should take under 2. A bulk commit was decoded on its reactor, copied to the heap, and decoded again on
another thread once it was durable. Each acknowledgement woke the reactor separately. Unflushed commits and new files were heap memory, which the allocator kept purging.

## Changes

The figures are thousandths of a core, from single profiles on a host that was saturated by compilers. Those builds ran at different rates, so they show only directions.

| Change | Effect |
|---|---|
| One pass validates the records, notes their pages and offsets, and copies them. Indexing reads no record. | Decoding for the index, 268 before, is gone. The pass takes about 40. |
| The receiving reactor applies the commits that become durable together. The ingest task takes only a prefix of the queue, for large commits, barriers and backlogs. | One wake-up per segment. Not measured alone. |
| Connections of one thread reuse a receive buffer. | Not measured alone. |
| Commits and new files are in the [arena](arena.md). | With the cache also there, purging went from about 170 to nothing. |
| A flush prefetches each record whole, 24 records ahead. | Gathering and copying went from 6.4 to 4.9 times the time of compression. Much of the stall only moved into the prefetch instructions. |
| Each block goes straight to its extent. A staging buffer of 256 KiB should have stayed in the CPU cache, but a flush changes CPUs between slices. | Not measured alone. |

| Rejected | Reason |
|---|---|
| Receiving straight into an extent | A commit's size and database are unknown before the read, and a copy of cached bytes runs at 9 GB/s. |
| Non-temporal stores for that copy | 13 to 15 GB/s against 9 to 10, which saves 0.013 cores. |
| Writing local files without the aligned copy | It takes about 50, and keeps a blocked disk thread from retaining the whole file. |
| Not copying a response body of one chunk | The chunk would keep the connection's receive buffer allocated, and the copy is not in the profile. |

## Result

Three alternating runs on an otherwise idle 32-core machine, without followers, with under 0.5 s of steal time. "After" also has [idle reactors](idle-reactors.md), the arena
and the new read path. The first load is the commits of `reference-disk` and 7,000 reads/s, for 15 s. The second is `reference-resident` cut to 19 s.

| | Before (c2fb142e) | After |
|---|---|---|
| Ingest: cores | 3.10, 2.73, 2.90 | 2.76, 3.01, 2.98 |
| Ingest: p99 of bulk commits, ms | 139, 36, 38 | 38, 38, 37 |
| Resident: cores | 5.78, 5.48, 5.35 | 4.92, 5.16, 5.33 |
| Resident: read p99, ms | 3.4, 2.3, 0.34 | 0.31, 0.33, 0.40 |
| Resident: read p99.9, ms | 16, 211, 1.9 | 0.9, 0.8, 1.3 |
| Resident: pause of the busy move, ms | 212, 181, 163 | 106, 112, 126 |

**Ingest itself got no cheaper,** and remains about one core above its budget. The reactors take 1.5 cores, the service workers 1.0, the log's thread 0.2 and disk threads 0.2.
What offsets the savings is unknown. Disk read threads went from 0.01 to 0.05, which suggests that compaction finds less in the cache.
The largest items on the busy host are the reactors' system calls (1,200), gathering and copying records (660) and the lookups of cached versions in flushes and cache fills (270).

The busy move had seemed slower than in 0.3.0. Its pause contains the final flush and up to 150 ms of layer loads on the destination, each of which had one background CPU.
It is now within the range of 0.3.0 (99 to 176 ms). Whether there was a regression, and from which change, was not established.
