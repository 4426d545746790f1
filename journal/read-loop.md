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

RESULTS

## One very busy connection

0.5.0 gave the fetches of such a connection to other reactors. That is deleted. One connection read one database in a closed loop, with 256 single pages or 12 ranges of 32 pages in flight:

HOT

## Pings behind pages

0.5.0 stopped reading a connection while its pages were unsent, so a slow reader's ping waited for all of them. Now input continues, and waiting pages are batches of whole frames that other responses overtake.

The first version of that failed the test of extreme requests. Clients that never read could now fill 80% of the buffer memory with queued reads, and the unsent output of their first slices, which is charged only afterwards,
took the rest. Two rules now apply once half of that memory is in use: a blocked connection gets no further input, and a slice stays within the allowance of its connection. The first rule was needed; the second alone did not pass the test.
Reserving each slice's output in advance would be exact, but takes a global lock twice per slice of a pipelined connection.

## Wrong guesses and failures

- The loop alone gained less than the 1 core of the prototype. With the old lookup, the server stayed near saturation.
- `perf record -g` at 10 kHz was meant to show the stalls of reactors. It added about 1.7 cores, and only showed the overload that it had caused. At 2 kHz it adds about 0.5.
- One test expected the last of 300 connections to be refused. Their order of arrival is random, and had changed with the number of polls. It now counts the admitted ones against the memory.
