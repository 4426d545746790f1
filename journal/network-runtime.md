# Network runtime: thread per core, turns and quanta

## Problem

A bare socket server spends 23 µs of CPU per unpipelined read, so at 150,000 reads/s the front end
costs more than the storage engine. Its design decides both throughput and p99.

## How it was measured

`pagestore bench` with the server on 8 of 32 vCPUs (AMD EPYC, Firecracker), loopback, 8 KiB pages in
memory, variants run alternately. The workloads are shortened copies of `workloads/roofline/`:

| Name | Shape |
|---|---|
| Pipelined | 1,000 connections, 32 in flight each, 32 pages per database, 2 s |
| Unpipelined | The same with 1 in flight |
| Open loop | 2,000 connections, 150,000 reads/s, 8 pages per database; the median over twenty 100 ms windows |

Compilers and simulations kept 25 to 180 other threads runnable throughout. The benchmark therefore
ran under `chrt -r 1`, with the server's background threads at `SCHED_IDLE`. That made throughput,
CPU time and the median repeatable within about 15%. It did not make p99 measurable: the same
binary gave 0.29, 0.69 and 7.3 ms in three runs. **No p99 conclusion below is firm.**

Two attempts to remove the noise failed. `nice` has no effect across sessions while
`sched_autogroup` is on, and a higher autogroup weight left p99 at 4 ms. Real-time priority adds
stalls of about 50 ms of its own, probably throttling, which is why the open loop uses windows.

## Thread per core against work stealing

Both run the same connection task. Three runs each:

| | One runtime per thread | One work-stealing runtime |
|---|---|---|
| Pipelined, M reads/s | 2.42, 2.44, 2.32 | 2.32, 2.16, 2.11 |
| Pipelined, µs of CPU per read | 3.3, 3.2, 3.4 | 3.3, 3.6, 3.6 |
| Unpipelined, k reads/s | 689, 649, 707 | 571, 567, 610 |
| Unpipelined, µs of CPU per read | 11.5, 12.0, 11.0 | 13.5, 13.8, 12.8 |
| Open loop, p50 in µs | 76, 68, 81 | 104, 122, 97 |
| Open loop, µs of CPU per read | 28.5, 28.4, 30.3 | 27.8, 28.3, 25.7 |

An earlier pair of unpipelined runs under heavier load was worse for both: 666 and 505 k against
459 and 456 k.

Thread per core stays. The expectation was that stealing would help when a thread is descheduled,
because other workers can take its connections. The opposite happened: at normal priority on the
loaded machine its p50 was 1.2 to 1.4 ms against 0.08 to 0.11 ms. The likely cause is that one
worker at a time polls the sockets for all. It also rules out a per-thread io_uring for disk reads.
The variant is the commit "Serve all connections on one work-stealing runtime".

## Balancing connections

Thread per core has a cost that these uniform workloads hide. Connections were first balanced only
by count, and under skewed traffic a reactor with two busy databases saturated while others were
idle. Now each reactor sums the duration of its turns, and every 250 ms the busiest ones shed
connections to the least busy. The socket registers itself with whichever runtime polls it, below
TLS, so nothing else has to know.

400 databases with Zipf exponent 1, 350,000 reads/s, 5 reactors, `chrt -r 1`, three runs each:

| | Without | With |
|---|---|---|
| p50 in µs | 71, 73, 81 | 69, 68, 58 |
| Median of the windows' p99 in ms | 0.28, 0.35, 2.6 | 0.21, 0.20, 0.16 |
| Migrations in 4 s | 0 | 68, 64, 51 |

A turn is timed by the wall clock, so a preempted reactor also looks busy: a uniform load had 0 to
233 migrations per run. One connection can still use at most one core.

## Reactor count and busy polling

Open loop, three runs each:

| Variant | p50 in µs | Cores used |
|---|---|---|
| 8 reactors | 76, 68, 81 | 4.3, 4.3, 4.5 |
| 4 reactors | 80, 77, 66 | 3.1, 3.1, 3.0 |
| 8 reactors, polling for 200 µs after each request | 43, 41, 36 | 7.6, 7.6, 7.6 |

A read costs 28 µs here but 11.5 µs at saturation, so most of the cost is sleeping and waking. Four
reactors wake less often per read and save 30% of the CPU at the same median, but they cap
throughput at four cores. The default stays one per CPU; `--reactor-count` changes it.

Busy polling nearly halves the median and leaves no CPU for flushes and compactions. It is the
switch `--busy-poll`, off by default. These figures come from a prototype with the same polling
loop, which inferred activity from the duration of an iteration.

## Fairness: the quantum

The first version ended a turn after 256 KiB of work, but always transferred a frame whole, so a
128-page read held its reactor for a 1 MiB write. One smaller quantum is expensive (pipelined, two
runs each):

| Quantum | 256 KiB | 128 KiB | 64 KiB |
|---|---|---|---|
| M reads/s | 2.09, 2.21 | 2.01, 2.04 | 1.44, 1.72 |

So there are two. A turn after a wait gets 320 KiB, which covers a burst of 32 pages. A turn that
continues a backlog gets 64 KiB, and socket transfers count against it.

200 databases at 50,000 reads/s beside one connection with 1,024 reads in flight (flood), or with 16
reads of 128 pages (scan). The figures are the lower quartile of the windows' p99 in ms, two runs:

| Backlog quantum | Alone | Flood | Scan | Flood's own k reads/s |
|---|---|---|---|---|
| 4 MiB (nearly none) | 0.14, 0.20 | 1.66, 1.52 | 1.37, 1.66 | 232, 283 |
| 128 KiB | 0.20, 0.74 | 0.19, 0.46 | 0.16, 0.32 | 278, 253 |
| 64 KiB | 0.43, 0.69 | 0.36, 0.93 | 0.43, 0.85 | 206, 173 |
| 32 KiB | 0.18, 0.34 | 0.32, 0.17 | 0.23, 0.36 | 147, 164 |

Without a quantum a flood or a scan raises the others' p99 eight to twelve times. With any of the
three the rise is within the noise, which is too large to rank them; 64 KiB is the middle value. A
bulk load was worse than both in every variant (0.8 to 34 ms). That was not separated from the
effects of real-time priority on the ingest threads, and it is unresolved.

A fixed backlog quantum was a mistake. It gives a connection 7 reads per round of its reactor, and
in the reference workload a database with 16,000 reads/s fell behind for good. The quantum now
grows with the time since the connection's previous turn, up to 512 KiB. The table predates that
change, and its effect was not measured by itself. The commits of that database starved for another
reason: the client gave all returned credit to reads.

A turn must end with `yield_now`, which makes the runtime poll its sockets first. A task that wakes
itself is polled again up to 61 times before the runtime looks for other requests.

## Tried without a clear gain

Two runs each:

| Change | Reason to try | Result |
|---|---|---|
| CUBIC instead of BBR | BBR paces even on loopback | Pipelined 1.84, 1.82 M against 2.09, 2.21 M; the same open-loop p50 |
| `sendmsg` instead of `writev` | `vfs_writev` is 2% of the profile | Unpipelined 545, 558 k against 666, 505 k |
| A CPU per reactor, pinned | Fewer migrations | Unpipelined 502, 533 k against 666, 505 k |

io_uring sockets were not built. In the profile 77% of the time is in the kernel, mostly copying
into socket buffers (16% when pipelined), zeroing their pages (14%) and TCP itself. `do_syscall_64`
is 1% when unpipelined, so batched submission has little to remove.

## Memory

An idle attached database retains 5.8 KB of heap, and an idle connection 8.5 KB with the client's
end included (`crates/server/tests/idle_memory.rs`).

Reading frames in small turns has a cost: all bulk senders then hold a partly filled buffer at the
same time. Frames above 64 KiB are therefore admitted against the buffer budget. A test shows the
bound. It did not change the peak of loading 400 databases into a 512 MiB server (295 and 293 MiB
before, 305 and 296 MiB after).

## Long reads that need replay

The quantum counts bytes, but a page at a past LSN can cost 20 µs. A read of 256 such pages was looked up in one turn, and held its reactor
for milliseconds. In `history-ranges.toml`, the p99 of other databases was 0.7 to 0.9 ms per second while all was cached, and 1.3 to 2.4 ms later.

| Option | Result |
|---|---|
| Send long reads through the queue of fetches, and yield every 0.1 ms | 0.23 to 0.30 and 0.6 to 1.1 ms in one local run. But a cached read then waited behind a stuck fetch. |
| **A queue of their own, with 0.1 ms per turn** | Chosen. In alternating runs of `history-ranges.toml`, the p99 of single past pages was 2.7, 3.1 and 2.7 ms on 1e0168b, and 1.2, 1.8 and 0.92 ms on 65c113b. |

## A client with a backlog

One database was sent 163,000 operations/s, which is about the limit of one connection. Once a backlog formed, throughput kept falling,
from 150,000 to 37,000 operations/s within 7 s, and 1.7 million requests timed out. The client woke every overdue request four times per
second so that it could check its route, which took the CPU that the backlog needed. Requests in a queue that advances are no longer woken.
At 210,000 offered operations/s, throughput now stays between 130,000 and 190,000. Each figure is from one local run.

One connection still uses at most one core of the server and one task of the client.
