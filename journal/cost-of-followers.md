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

## Open questions

These runs do not show which cost of followers matters. The candidates:

- The owner sends 200 MB/s of commits over one link, on one reactor, whose load the balancer does not see.
- The follower downloads layers to the disk from which the owner reads, since both servers share one in this benchmark.
- Hedged reads add cold reads on that disk just when the owner is slow.

## Decision

Followers stay on by default. In `follower-failover`, the read p99 is now 1.6 to 2.7 ms, where it was 7 to 11 s before followers and inherited logs.
The next step is to measure the three candidates separately.
