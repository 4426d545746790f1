# Busy databases that wait for their commits

## Problem

Above 4 MiB/s or 512 KiB, a commit went into a pack and waited for object storage. On a store of 30 ms, an engine with one commit of 64 KiB to 1 MiB in flight
reached 17 commits/s, and one with four commits of 21 KB reached 162. For 40 MB/s they need 72 and 1,920.

## Decisions

- **The commits in flight decide the path.** A flag in the protocol would not help existing clients. A pipelined load exceeds 8 commits at its first delay, and then stays on packs, where it has about 100 in flight.
  A waiting sender with a deeper pipeline would stay there too, so its silence during a pack's upload exempts it.
- **Large commits are split at record boundaries.** A commit's digest does not depend on its batches, so that needs no new format.
- **The window follows the latency.** The first version used the lowest latency times 300 MB/s. On simulated log servers that are slower than that, it built a queue.
- **Members report their free space.** The rule for a sender's share of the tail then covers the journals too.

## Measurements

`synchronous-writers`, shortened to 20 s, on an otherwise idle 32-core machine, built without LTO and with timers in the commit path. Each value is one run, with 0.4 to 2.6 s of steal time.
The window could grow sixteenfold in these runs, and now grows fourfold.

| Window, KiB | Serial commits/s | Their p99, ms | Concurrent commits/s | Their p99, ms | Small commits' p99, ms |
|---|---|---|---|---|---|
| 32 | 35 | 50 | 1,538 | 7.8 | 4.3 |
| 64 | 47; 50 | 33; 33 | 2,067; 2,208 | 5.9; 5.8 | 4.9; 4.6 |
| 128 | 63; 65 | 22; 20 | 2,180; 2,379 | 6.0; 5.3 | 6.4; 4.9 |
| **256** | 76 | 15 | 2,164 | 6.1 | 5.9 |
| 4,096 | 85 | 9.7 | 2,219 | 6.1 | 6.8 |
| Target | 72 | 12 | 1,920 | 4 | 4 |

So the rates are reached and the latencies are not. The writers raised the small commits' p99 by a factor of 1.3 to 3.3.
With ten writers and 128 KiB, the writers together reached about 110 MB/s, and the small commits had 5.4 ms.

Packs remain necessary. With no limit on the commits in flight and 128 KiB, the 200 MB/s of `reference-s3` built a backlog of 15 s. With the limit, one run had a p99 of 174 ms for those commits and 5.9 ms for small ones.
Another run with the limit had a backlog of 14 s, while the first touches of fresh memory took two cores. Its cause was not established.

## What remains

The guess was that the window decides the small commits' tail. It hardly does. These are the stages of a small commit with 256 KiB:

| Stage | Median, µs | p99, µs |
|---|---|---|
| From the append to its segment | 69 | 3,335 |
| From there to the quorum | 874 | 4,633 |
| Of that, a member's write and sync | 273 to 333 | 734 to 869 |
| From the quorum to the poll of its ticket | 60 | 349 |

The segment thread runs 55% of the time, and waits another 17% for a CPU that it shares with a service worker. At 50,000 commits/s it runs 75% of the time, and the p99 is 93 ms.
A lower priority for the service workers, the writer as a task of a service worker or a reactor, and 200 µs between segments were each tried once on a saturated machine, where no difference could be told from noise.
They need an idle machine. So does moving the ledger's indexing out of the writer.

## Locks and CPUs of the writer

In one experiment, the writer only queued durable runs, and a foreground task indexed them under a separate lock. An append that found the batcher locked was queued too, because a trace showed reactors blocked on that lock 44 times in 6 s, for 1.4 ms.
Neither change was measured by itself, and together they do not reach the targets.

These are single runs of 16 s with both, without LTO, on a shared machine. None of the variants was adopted, because one run there does not separate them from noise.

| p99, ms | Serial | Concurrent | Small | Segment thread: running, waiting for a CPU |
|---|---|---|---|---|
| Default | 15.5 | 5.8 | 7.1 | 49%, 18% |
| The segment thread may use all CPUs | 14.4 | 4.3 | 5.4 | 50%, 14% |
| Two small segments in flight instead of 16 | 14.5 | 6.0 | 7.0 | 43%, 21% |
| Nice 10 for all threads but it and the reactors | 14.2 | 5.1 | 5.8 | 53%, 18% |
| A CPU without a worker for it | 24.0 | 7.6 | 7.7 | 59%, 24% |

The guess was that service workers keep the thread waiting, but it waits as long on a CPU without one. In every run, the thread that first touches fresh memory was always runnable, and ran for 32% to 49% of the time.
At 50,000 commits/s the p99 was still 92 ms, with other programs on the log servers' CPUs. [Runs on an idle machine](segment-thread-placement.md) settled the placement, and both changes to the locks were kept.

## Outage tests in real processes

Two tests had asserted that a bulk sender commits nothing in a store outage. Its first commits now use the log servers by design, so their new bounds are right, but they no longer prove that a pack is blocked.
A separate test does, with a commit of 17 MiB. Two more cover a filling journal, and ten waiting writers, which took 1.13 to 1.28 s for equal loads.
