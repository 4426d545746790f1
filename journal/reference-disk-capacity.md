# Why `reference-disk` builds a backlog, and a seventh reactor

## Problem

With [paced follower downloads](cost-of-followers.md), `reference-disk` still had a read p99 of 1.6, 22 and 27 s. The hypothesis was a loop: a slow owner gets hedged, the cold follower downloads
onto the same disk, and the owner gets slower.

Each row below is one run of the first 24 to 30 s, on a random seed, on an otherwise idle 32-core machine. The builds had frame pointers and temporary switches. Latencies are those of the large
databases from the fourth second on. The limits are 2 ms for p99, 10 ms for the worst second, 50 ms for bulk commits and 1,500 store requests per second.

## The hypothesis was wrong

| Variant of 48571729 | Steal time, s | Read p99, ms | Worst second, ms | Store requests/s | Read by compaction, MB/s |
|---|---|---|---|---|---|
| Unchanged | 2.4 | 182 | 932 | 1,782 | 71 |
| No hedging | 15; 0.5 | 4,946; 5.5 | 7,481; 63 | 1,542; 1,438 | 98; 22 |
| No hedging, and no paced downloads | 0.3 | 3.5 | 31 | 1,392 | 18 |
| No hedging, and no downloads in advance at all | 6.7 | 5,187 | 7,346 | 1,274 | 128 |
| No followers (the first under `perf`) | 4.7; 0.6 | 456; 3.2 | 1,666; 15 | 1,299; 1,393 | 116; 77 |

The backlog appears without hedging, without downloads and without followers. **It follows the steal time:** all four runs with 2.4 s or more had one, and none with under 1 s.
The owner needs 7.0 to 7.2 of its 8 cores on a quiet host, so a host that is a tenth slower saturates it. A backlog then raises the disk reads from 45,000 to between 51,000 and 60,000 per second.
The likely cause is still that delayed reads need older versions than the cached ones.

Hedging does have a cost of its own. In the unchanged run, the follower served 690 reads/s for a healthy owner, wrote 121 MB/s instead of 11, and sent 334 block reads/s to the store.

## Changes

| Change | Its own effect |
|---|---|
| A client hedges only if the owner has also answered none of its other databases, or after 250 ms | In five runs, the follower served 0 to 68 reads/s and wrote 11 to 16 MB/s. Store requests were 1,363 to 1,412 per second. |
| An image of a database with maintained versions is never a spare job, which has no pinned versions. A step waits 4 s for a flush, not 1. | None that is visible: compaction still read 27 to 145 MB/s. The guess that spare jobs cause those reads was wrong, or incomplete. The highest rates came with the smallest caches, so the versions are probably evicted. |
| The checks of attachments and followers, the first load of maintained versions, and the copies of a checkpoint yield within a time slice | Not measured alone. No stretch of 3 ms of the first two is in the profile below. |
| A follower link counts in the load of its reactor | Not measured alone. Earlier, its reactor was 96 to 98% busy and the others 90 to 93%. |
| XXH3 of layer blocks uses AVX2, and the cache fill after a flush skips the pages whose versions that has just cached | Not measured alone. The two took 0.08 and 0.03 cores before. |

Together they gave a p99 of 2.6 ms and 10 ms, with 0.25 and 1.1 s of steal time, and 46 and 48 µs of CPU per operation. **That is no measurable gain in CPU time or latency.**

## Seven reactors and one service worker

Tasks can use an idle reactor, but reads cannot use an idle service worker, and the two service workers are idle for about a sixth of their time. The variant is `WORKERS_PER_SERVICE_WORKER = 8`
in `platform/src/runtimes.rs`. "Unpinned" lets the disk threads and the segment thread run on all CPUs.

| | Two service workers | One | One, unpinned |
|---|---|---|---|
| `reference-disk`: read p99, ms | 2.6; 10 | 9 under `perf`; 3.4; 2.1 before the changes and without hedging | 1.9 |
| Worst second, ms | 14; 273 | 283; 8.2; 20 | 2.7 |
| p99 of bulk commits, ms | 37; 39 | 1,369; 265; 61 | 48 |
| Thresholds that hold, of 16, of which one has no sample in a short run | 9; 7 | 4; 6; 8 | 12 |
| `reference-s3`, 16 s: p99 of small commits, ms | 4.9 | 5.7 | 75, with only the segment thread unpinned |
| `follower-failover`, with the failure after 12 s: longest pause, s | 3.8 | 11, with 2.7 s of steal time | |

The best run of all had one service worker, but it is a single run. The same layout starved flushes in two others, tripled the pause of a failover, and leaves the
[segment thread](segment-thread-placement.md) no CPU apart from the long tasks. **It was not kept.** It is worth repeating with unpinned disk threads, once a failover needs less CPU time.

## Where the 7.7 cores go

One profile of 8 s without followers, during a mild backlog, in cores:

| Work | Cores |
|---|---|
| Sending responses, including the loopback's receive path | 1.5 |
| Receiving, of which 0.18 is acknowledgements that the kernel sends inside `recv`; `epoll_wait` | 0.5; 0.1 |
| Submitting disk reads, at about 14 µs each | 0.7 |
| Lookups and searches | 0.9 |
| Verifying, replaying and caching what was read, and reads of several blocks | 0.55 |
| Admitting and applying commits | 0.3 |
| Flushes, of which 0.27 maintains versions | 0.7 |
| Compaction | 0.3 |
| Packs and uploads; the segment thread; the disk threads | 0.35; 0.2; 0.2 |
| Connections, schedulers and the rest | 1.4 |

The kernel's sockets and disk reads alone take 2.8. No other item that could be halved exceeds 0.9, so 5.5 cores need several redesigns, and none was attempted.

In a profile with one service worker, that worker stayed in one kind of work for up to 39 ms (fetching the runs of a checkpoint), 11 ms (sending a layer) and 8 ms (parsing a listing).
Samples cannot tell one poll from several in a row. The first is the likeliest cause of the remaining spikes of bulk commits.

## Other configurations

Release 0.3.0 and 22790ee1 ran alternately, without link-time optimization, on a host that was saturated by compilers. The load is the first 10 s of `capacity/one-cpu-mixed.toml` with 120 databases.
Each value is the CPU time per operation of one run, in µs. All rows but the first have two CPUs.

| | 0.3.0 | 22790ee1 |
|---|---|---|
| One CPU | 111; 107; 104 | 110; 85; 73 |
| Two CPUs | 127; 93; 92 | 111; 113; 110 |
| TLS | 125; 115; 113 | 130; 103; 102 |
| io_uring denied by seccomp, with 1,300 uncached reads/s | 138; 124; 122 | 128; 128; 109 |
| Pages of 4 KiB | 101; 106; 109 | 115; 103; 100 |
| Pages of 64 KiB | 159; 138; 137 | 150; 138; 101 |

The ranges overlap in every row, so no regression is shown. With two CPUs the median is 19% higher, which these runs cannot tell from noise.

**The stall with one CPU** appeared in one of those runs, with a read p99 of 176 ms, and once under `perf`, as a second with 206 ms. In that profile, the worker spent about 70 of 240 ms
in first touches of memory: 49 ms in faults of huge pages, and 23 ms in other new pages of the kernel. The populator has idle priority, and the CPU was 80 to 90% busy.
So it probably fell behind before a burst of allocations. That is one profile, and no fix was tried. Release 0.3.0 had two seconds with about 80 ms in the same test.
