# One read loop per reactor

## Problem

Release 0.5.0 needed 7.7 of its 8 cores for `reference-disk`, where a bare program needs 3.45. A profile gave 1.08 cores to the code of connections and of the disk ring, spread over hundreds of functions.

Each connection was a task. A read took one of five routes (immediate, queued, planned, boxed future, delegated), and passed three private fair queues besides that of the resources.
Only a read of up to 8 pages that each lacked exactly one block avoided a future. Every disk read crossed from the connection's task to the ring's task and back, through a lock and an inbox.

[An earlier attempt](batched-reads.md) had rejected a loop on a bare C server. That was the wrong test: a bare server has no connection code to remove.

Unless stated, figures are from a 32-vCPU virtual machine on which eight other builds and test runs kept 100 to 170 threads runnable, and shared the disk. The server had 8 CPUs and a higher priority. Builds have no LTO, except 0.5.0.
**Cores and counts are usable, and latencies are not.** "The 20 s run" is the first 20 s of `reference-disk` without its events, measured from second 7.

## Options

### How the loop learns of input

The bare server, with 2,000 connections, 150,000 reads/s and 30% disk reads, on a calm host:

| Variant | Cores |
|---|---|
| epoll, 4 threads; 6 threads | 2.73; 3.09 |
| io_uring with multishot receive and batched sends, 4 threads | 2.67 |
| The same with registered files and buffers | 2.56 |
| A round every 100 µs | 2.91 |
| Disk submissions every 100 µs | 2.79 |
| A dedicated disk thread | 2.78 |

| Option | Assessment |
|---|---|
| Multishot receive on raw sockets, as in the prototype | At most 0.2 cores. TLS, a denied io_uring and the simulation would each need a second transport, so the tested loop would not be the deployed one. Not built. |
| An epoll instance of the loop, nested in the runtime's | One more system call per round, and the same second transport. Not built. |
| **Each connection polls its stream with a waker that lists its key** | Built. The transport interface is the existing `Stream`. The runtime's part costs about 0.08 cores: its driver, its readiness cell and the waker. |

### Who handles the other frames

The prototype copied them to a task per connection, through a lock, and sent its responses under another. Here the loop owns the whole connection, and polls its futures with the same waker.
That needs no copy and no lock, and commits are already admitted inside the loop. What remains for them is to lose their futures and tickets (`connection/writes.rs`).

The price is that a panic is no longer confined by a task. A slice therefore runs under `catch_unwind` and closes only its connection, and a panic elsewhere restarts the loop.

### Where queued reads wait

| Option | Assessment |
|---|---|
| One queue of reads per reactor | A connection with a full socket would block the reads of its database on others, and its wait would look like an overload. Service by single reads would cost a send each. A move would have to search the queue. Not built. |
| Self-clocked fair queuing with the resources' `FairQueue` | It needs costs in advance and has no credit, so a light database waits for every backlog with the same virtual time. Not built. |
| **One `WorkQueue`, used for connections, for a connection's reads and for disk reads** | Built. It is start-time fair queuing with credit, and is charged afterwards. An uncontended round does not touch it. |

Four fair queues thus became two. `FairQueue` stays, because it solves another problem: it orders permits by the amount that is held, across threads.

### A move with disk reads in flight

A connection could wait until its reads have finished. Instead they return to its queue and start again on the new reactor, and the old one drops the blocks. That is also the code for a close, and it needs no pause.

## What each change gave

The 20 s run, one run each:

| Build | Cores | Each of the reactors | p99 of large databases' reads in the median second, ms |
|---|---|---|---|
| 0.5.0, in earlier runs on a quiet machine | 7.4 to 7.8, saturated | | |
| The loop with the old lookup, under `perf` | 7.26 | 0.93 | Not recorded |
| With the [page directory](page-directory.md), under `perf -g` | 6.62 | 0.87 | Not recorded |
| The same without `perf`, and with 5 reactors | 5.46 | 0.89 | 4.5 |
| With merged transfers, reads decoded in place, and a shorter path to the open file | 5.70 | 0.78 | 2.8 |
| The same with 5 reactors | 5.36 | 0.87 | 7.7 |
| With 6 again, fewer prefetched lines, and `send` for one buffer | 5.69 | 0.79 | 2.1 |

The two groups of small changes gave at most 0.1 cores and nothing measurable, which is within the noise of single runs. The loop's own gain was not measured without the directory and without `perf`.

The profile of the third row, in cores on the reactors:

| Kernel | | User | |
|---|---|---|---|
| Sending, with the delivery over loopback | 1.28 | The loop, connections, frames and the runtime's sockets | 0.40 |
| Submitting disk reads; completing them | 0.66; 0.06 | The ring, gates and open files | 0.14 |
| Receiving; the ACKs that this sends | 0.24; 0.20 | The directory; copies; checksums and LZ4 | 0.38; 0.15; 0.10 |
| epoll and sleeping | 0.15 | Searches, the block cache, commits and the feed | 0.88 |
| The rest | 0.12 | The runtime, clocks and the allocator | 0.24 |

The first two user rows were 1.08 in 0.5.0, and 0.22 in the prototype, which had no limits, checks or fairness.

### The number of reactors

Five reactors save 0.34 cores, since their batches are larger and they sleep less. But they are then 87% busy, the backlog of the cold start lasted 5 s instead of 2, and the p99 was higher. The p99 is what counts, so the split stays at three quarters.
A balancer that empties a reactor while the others would stay below 70% would not have acted at this load, and was not built. It becomes worthwhile once commits have left the reactors.

### The slow seconds

Seconds with a p99 of 50 to 400 ms remained, although no poll of a reactor took over 8 ms. A log of each slice with a backlog, and of the balancer's orders, showed one cause.
Whether service workers get connections was decided from the last 25 ms. In a pause between two flushes, the connection of the busiest database moved to one. It then waited behind flushes until its cooldown of 0.5 s ended.
The decision now uses an average over 250 ms. Its gain has not been measured by itself.

Otherwise the tail is the disk's. Inside the server, 0.1% of the cached reads took over 0.5 ms, against 11% of the uncached ones, and 0.6% of those took over 2 ms.

## One very busy connection

0.5.0 gave the fetches of such a connection to other reactors. That is deleted. One connection read one database in a closed loop, with 256 single pages or 12 ranges of 32 pages in flight:

| Thousands of pages per second | 0.5.0 | The loop |
|---|---|---|
| 780 MiB on the disk of a server with 256 MiB: single pages | 71, with 3.3 cores | 78, with 1.0 |
| Ranges | 129 | 170 |
| 156 MiB in memory: single pages | 204; 215 | 214; 287; 297 |
| Ranges | 331 | **270** at first; then 387 |
| Ranges of 128 pages, 4 in flight | 340 | 333 |

The disk figures include merged transfers: adjacent blocks of one read share a transfer of up to 128 KiB.

Ranges from memory lost at first, because 0.5.0 sent cached pages without a copy. A response above the quantum was copied twice, into the send buffer and then into buffers of its own.
A slice now grows for a first read of up to 320 KiB, and a later read that does not fit waits for the next slice. Longer reads still have both copies.

## Other loads

256 databases in memory with one connection each, in a closed loop with 1 and with 32 reads in flight. Thousands of reads per second, one run of 3 s each, and the page directory is part of the gain:

| Server | 0.5.0 | The loop |
|---|---|---|
| 2 CPUs | 94; 303 | 140; 440 |
| 2 CPUs, TLS | 100; 243 | 100; 248 |
| 2 CPUs, pages of 1 KiB | 134; 558 | 186; 1,250 |
| 2 CPUs, pages of 64 KiB | 59; 68 | 75; **65** |
| 16 CPUs, where the generator is the limit | 427; 945, with 7.2 cores | 431; 938, with 6.9 |

Both builds held all 12 thresholds of `capacity/overload-reads.toml`. The goodput under its two overloads rose from 21,000 and 21,000 reads/s to 36,000 and 31,000.

## Pings behind pages

0.5.0 stopped reading a connection while its pages were unsent, so a slow reader's ping waited for all of them. Now input continues, and waiting pages are batches of whole frames that other responses overtake.

The first version of that failed the test of extreme requests. Clients that never read could now fill 80% of the buffer memory with queued reads, and the unsent output of their first slices, which is charged only afterwards,
took the rest. Two rules now apply once half of that memory is in use: a blocked connection gets no further input, and a slice stays within the allowance of its connection. The first rule was needed; the second alone did not pass the test.
Reserving each slice's output in advance would be exact, but takes a global lock twice per slice of a pipelined connection.

## Wrong guesses and failures

- The loop alone gained less than the 1 core of the prototype. With the old lookup, the server stayed near saturation.
- `perf record -g` at 10 kHz was meant to show the stalls of reactors. It added about 1.7 cores, and only showed the overload that it had caused. At 2 kHz it adds about 0.5.
- One test expected the last of 300 connections to be refused. Their order of arrival is random, and had changed with the number of polls. It now counts the admitted ones against the memory.
