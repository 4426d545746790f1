# Batched reads, hot connections and the backlog

[The read loop](read-loop.md) has since replaced the task per connection and the delegation of fetches.

## Problem

In `reference-disk`, the read p99 was seconds. The plan was a loop that receives the requests of all connections, prefetches their pages and then sends.

Unless stated, figures are from an otherwise idle 32-vCPU virtual machine, with the server on 8 CPUs.

## What starts and sustains the backlog

Reactor time does both. With the page table and one thread per CPU, all six reactors were 98 to 100% busy in every run, and 89 to 97% of the refusals were for
`reactor_cpus`. The disk did 38,000 to 58,000 reads/s, well below its limit. The cold first second and the shift of the working set start a backlog, and without
slack it never drains. The fair queue puts all of it on the largest databases.

## Batching across connections gains nothing

A bare server in C with a page table, decompression, checksums and 24% disk reads, at 150,000 reads/s on 2,000 connections. Three runs of 2 s:

| Reactors | Variant | Cores | Sends per read | p99, ms |
|---|---|---|---|---|
| 4 | | 3.28; 3.23; 2.95 | 0.88 to 0.92 | 0.73; 0.66; 0.42 |
| 6 | | 3.58; 3.57; 3.47 | 0.88 to 0.93 | 1.6; 0.58; 0.39 |
| 8 | | 3.97; 3.95; 3.94 | 0.90 to 0.93 | 1.3; 0.63; 0.39 |
| 6 | CUBIC instead of BBR | 3.58; 3.55; 3.72 | 0.90 to 0.92 | 1.3; 0.42; 0.41 |
| 6 | Reno | 3.62; 3.66; 3.55 | 0.92 to 0.93 | 0.60; 0.42; 0.36 |
| 6 | Reno, a batch every 100 µs | 3.87; 4.12; 3.93 | 0.82 to 0.86 | 2.0; 0.57; 0.54 |
| 6 | Reno, a batch every 200 µs | 3.50; 3.85; 3.70 | 0.75 to 0.81 | 2.3; 0.83; 0.73 |
| 6 | Reno, a batch every 400 µs | 3.36; 3.54; 3.37 | 0.71 to 0.72 | 1.4; 1.1; 1.0 |
| 6 | Reno, io_uring sockets | 3.39; 3.41; 3.50 | 0.86 to 0.91 | 1.9; 0.36; 0.40 |

The first run had steal time. A delay forms batches, but its timer costs what they save. So there is no batch loop, and a connection is still one task.

**The reads alone thus need 3.5 cores on this machine with no storage engine.** The budget for sending, receiving, disk reads and decoding was 3.15.

Each further reactor costs 0.2 cores in wake-ups. Using fewer at a low load was not built: the reference loads need all six, and a lighter load has CPUs to spare.

## What was built

| Change | Reason, with its share of a reactor's profile on a busy machine |
|---|---|
| A read of up to 8 pages that each lack one local block is a slab entry and one submission per block | It was searched twice, and ran in a boxed future. The futures and their bookkeeping were about 4%. |
| A connection prefetches its own state and its database's before it receives | Most connections have left the CPU's caches between two requests. The loads now overlap the system call, as they would have in a batch. Connection code was about 8%. |
| The timer and the poll quota are touched only when needed, and the latest database is inline | One dependent load each |
| `sendmsg` instead of `writev` | 0.8% |
| [Aligned reads and larger submissions](disk-submission.md) | |
| A saturated reactor sheds connections after 25 ms, not 250, and loads include the work outside turns | One reactor refused reads while others had time. |
| A successful retry earns 9/8 retries while the server refuses, not 2 | With 2, a backlog settles at one refusal per served read, whatever the server does. |

The first 28 s of `reference-disk`, alternately, before the cache moved to the arena. **The changes were measured only together.**

| | Before | After |
|---|---|---|
| Large databases' reads, p99 in ms | 28,321 with timeouts; 4,457; 8,762 | 689; 10,378; 461 |
| Medium databases' reads | 872; 3,152; 982 | 4.7; 3,338; 30 |
| Bulk commits | 17,941; 11,882; 10,638 | 1,662; 15,007; 688 |
| Large databases' reads in the third second after the cold start | 30,008; 1,332; 12,151 | 4.5; 22; 26 |
| Refusals, millions | 1.85; 0.79; 1.59 | 0.11; 0.85; 0.12 |
| Reactors' CPU time | 98 to 100% | 96 to 99% |

The first run before had 14 s of steal time. In the second run after, the heap was being purged. The reactors were still saturated, and 1.3 times the load built a backlog of seconds.

In one run of `workloads/capacity/overload-reads.toml`, goodput under both overloads was 96% of the peak. The p99 of the modest databases was 0.35 to 0.46 ms per second before, and 0.8 to 3.1 ms
from the third second of the overload. But it reached 1 s during the preceding closed loop, and that backlog failed their threshold. The likely cause is that the busiest of
them then needs more than the equal share of one reactor that each of the 64 readers gets. That run has no baseline.

## A hot connection

| Option | Assessment |
|---|---|
| The client opens more connections | It helps only new clients, and a stall of the server would multiply the connections of all busy databases. Not built. |
| Other reactors look up batches of its reads | Sending is most of the cost of a cached read, and a socket is serial. Not built. |
| **Other reactors run its fetches** | Built. A fetch is most of the cost of an uncached read. Each read is a task of its own, so a stuck one delays no other. |

A connection delegates only while it has a backlog of 32 pages, and only to reactors whose load is a quarter of a CPU lower. The task takes its turns in their fair queues.
Cached reads of one connection still use one reactor, from which the balancer removes all other connections.

One connection read a database of 780 MiB uniformly in a closed loop, from a server with 256 MiB. These are three alternating runs of a **debug build on a busy machine**, so only the ratio counts.

| Thousands of pages per second | `--balance-connections false` | With delegation |
|---|---|---|
| 256 reads of one page in flight | 18; 42; 19 | 37; 40; 39 |
| 12 reads of 32 pages in flight | 20; 22; 28 | 42; 48; 50 |
| Cores | 1.0 | 3.0 to 3.3 |

Those runs exposed a mistake: the sole connection moved 16 to 18 times in 12 s. Its reactor's load included the work outside turns and its own did not, so it seemed to be only a part of
that load. Orders are now converted to the time in turns.

## What remains

No run has passed `reference-disk` or `reference-double`. The server used 7.8 cores in the runs above, against a budget of 5.1.

With the cache in the arena and with followers, one run of `reference-disk` had a p99 of 26 ms with 5.1 cores in the reactors, and another 19 s. `reference-double` had 116 ms in one
run before those two changes, and 2.8 and 5.2 s after them. In the last, the backlog of the first second drained in 16 s although the reactors used only 5.4 of their 6 cores. All these runs had the
mistake in the orders, which also moves large connections to reactors that have no room for them. Whether that, the slower retries or hedged reads caused it has not been measured.
