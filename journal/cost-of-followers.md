# What followers cost a server that reads from disk

## Problem

With the cache in the [arena](arena.md), two short runs of `reference-disk` had a read p99 of 45 and 101 ms. After the next changes, three of four runs had 13 to 25 s.
There were four suspects: a mistake in the [balancer](batched-reads.md), slower client retries, cache admission, and followers.

## Measurement

One build, 2f9659a, has the balancer's fix, the retries and the admission. It ran the whole workload alternately with `follower_count = 0` and with the default of 1,
on random seeds, on an otherwise idle 32-core machine.

| | No followers | One follower |
|---|---|---|
| Read p99, ms | 14.8; 13.7; 6.1 | 11,965; 30,001; 189 |
| Large databases' read p99 in the worst second, ms | 1,077; 1,201; 249 | 26,687; 30,025; 2,795 |
| Longest pause in the move of a medium database, ms | 53; 43; 36 | 1,548; 4,853; 865 |
| CPU time of both servers per operation, µs | 45.6; 42.7; 44.6 | 51.9; 50.5; 49.3 |
| Store requests per second | 1,454; 1,461; 1,508 | 1,841; 1,557; 1,745 |
| Steal time, s | 2.1; 0.5; 13.7 | 1.0; 1.7; 4.8 |

The guess that the balancer's mistake alone caused the backlog was wrong. It appears only with followers. Without them, the new data path has lowered the p99 from between 1.2 and 7.6 s
to between 6 and 15 ms, but the CPU time only from 46 to 44 µs. The server still has no slack, and each run has a second with a backlog.

## Which cost matters

A build of fb5a52f7 had temporary switches for three candidates. Each row is one run of the first 35 s of `reference-disk`, on a random seed, on the same kind of machine.
Both servers share one disk. The rates are ranges of means over 5 s.

| Variant | Read p99, ms | Longest pause of a move, ms | Owner's cores | Follower's disk writes, MB/s | Store requests/s | Steal time, s |
|---|---|---|---|---|---|---|
| Unchanged | 19,832 | 3,345 | 7.3 to 7.8 | 57 to 306 | 1,965 | 10 |
| No hedging | 21,209 | 5,097 | 7.3 to 7.8 | 72 to 287 | 1,467 | 9 |
| No downloads in advance | 39 | 46 | 6.9 to 7.6 | 1 to 8, once 130 | 1,371 | 1.2 |
| Neither of those | 44 | 20 | 7.2 to 7.7 | 1 to 5 | 1,423 | 1.3 |
| No feed of the busy databases | 58 | 37 | 7.2 to 7.4 | 10 to 348 | 1,467 | 4 |
| `follower_count = 0` | 40 | 39 | 7.2 to 7.8 | 1 to 4 | 1,345 | 11 |

- Without downloads in advance, followers cost nothing that these runs can show, although the feed carries 210 MB/s. The guess that the feed overloads one reactor was wrong: the busiest had 96 to 98% and the others 90 to 93%, against 95 to 96% without followers.
- Hedging does not cause the backlog. During one, it sent up to 13,700 reads/s to the follower, which made up to 2,300 block reads/s from the store.
- The long pauses of moves occurred only in runs with the backlog.
- The backlog sustains itself. It began in the eighth second of both runs, and lasted to their end.

The evidence has limits. The run without the busy feed downloaded as fast and had no backlog, so downloads alone do not always cause one. Both runs without downloads also had little steal time.

## Decision

Followers stay on by default, and a server paces the files that they write in advance: 32 MiB and 32 files per second, first for the databases with the most reads per byte.
The rate is about a tenth of the unpaced peak. No other rate was tried.

| Alternative, not built | Why not |
|---|---|
| No downloads in advance | Every read after a failure would go to the store. |
| Pace all downloads | `follower-failover` has about 6 GiB of pages and fails after 25 s. Layers that fit in free memory are therefore loaded at once, and get no file if the budget is used up. |

The price is that a follower whose data exceeds its memory needs 32 s for each further GiB, and is `warming` until then. The destination of a move is not paced.

## Open

- [Later runs](reference-disk-capacity.md) show that the pacing did not end the backlog, which also appears without followers. The conclusion above rested on runs whose steal time differed.
- The figures above predate the pacing, and its own gain has not been measured. Before it, `follower-failover` had a read p99 of 1.6 to 2.7 ms.
- If compaction replaces hot layers faster than the budget allows, the followers with the fewest reads per byte stay `warming`.
- A hedged read of a cold layer still starts an unpaced download.
- A client judges silence per database, so a saturated owner gets hedged while it answers that client's other connections. Silence should be judged per server.
- The HTTP API has a client for each token and thread, and each learns the followers separately. That is the probable cause of its unhedged reads. They should share one `FollowerDirectory`.
