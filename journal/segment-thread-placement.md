# The CPU of the segment thread

## Problem

In `synchronous-writers`, small commits had a p99 of 4.3 to 4.6 ms against a limit of 4, and 1.4 to 1.8 ms without the two writers. A bare quorum of three files on the same disk has 0.84 ms, with a median of 0.47.

## Where the time goes

These are single runs of 16 s on an otherwise idle 32-core machine, with timers in the commit path, in the order of their rows. Each had under 0.5 s of steal time, except the first with 2.9 s.
The server has CPUs 0 to 7, of which 6 and 7 have the service workers. Every value is a p99 in milliseconds.

| CPUs of the segment thread | Serial | Concurrent | Small | From the append to its segment | From there to the quorum | The thread waits for a CPU |
|---|---|---|---|---|---|---|
| 6 and 7, as before, on memory that the host had not backed yet | 13 | 5.1 | 6.1 | 3.0 | 4.0 | 8% |
| 0 to 6 | 10 | 3.2 | 3.6 | 0.55 | 2.1 | 9% |
| 6 | 11 | 3.1 | 3.8 | 0.48 | 2.4 | 5% |
| **6, with the service workers at nice 10** | 9.7 | 3.0 | 3.1 | 0.42 | 2.1 | 2% |
| 6 and 7 again | 12 | 3.9 | 4.8 | 1.8 | 3.1 | 7% |
| 0 to 6, with 3 segments in flight instead of 16 | 10 | 3.2 | 3.3 | 1.1 | 1.8 | 8% |
| 6 and 7, with first touches of memory only when they are urgent | 11 | 3.5 | 4.5 | 1.4 | 2.5 | 6% |
| 0 to 7 | 11 | 3.4 | 3.9 | 0.77 | 2.5 | 9% |
| The chosen row, with a window of 512 KiB | 9.1 | 3.2 | 3.4 | 0.34 | 2.3 | 2% |
| The chosen row, with indexing in the writer and appends that wait for the batcher | 10 | 3.0 | 3.3 | 0.31 | 2.3 | 2% |
| Limit | 12 | 4 | 4 | | | |

The serial writer had 78 to 84 commits/s, or 89 with the larger window, and the concurrent one 2,455 to 3,077. A member's write and its sync each had a p99 of about 0.45 ms, so the disk is not the tail.
The thread's mean wait says little: the first two rows differ by 2.5 ms at the same mean. What matters is whether it can wake on CPU 7, which has the long background tasks and the thread that first touches memory.
One such touch took 0.2 ms in the median, but 12 ms in the first run, and the kernel does not preempt it.

## Decision

With pinned threads and at least two service workers, the segment thread runs only on the first one's CPU, at a nice value that is lower by 10.
CPUs 0 to 6 were nearly as good here, but the thread then preempts reactors. In `reference-s3` it waited for 32% of the time that way.

The measured variant lowered the priority of the service workers, which needs no privilege. But disk threads inherit that priority from whichever worker starts them, and it equals that of a stuck task.
The product therefore raises the segment thread's, for the same ratio of weights. That form was not timed by itself. Without the privilege, the third row applies.

| Single runs of 10 to 12 s, p99 in ms | Before | After | Target |
|---|---|---|---|
| `reference-s3`, small commits | 7.7 | 5.2 | 2 |
| `reference-s3`, reads of large databases | 6.7 | 1.1 | |
| `reference-resident`, small commits | 13 | 12 | 12 |
| 50,000 commits/s of 1 KiB | 9.9 | 2.6; 6.4 with 3 segments in flight | 5 |

Those two runs of `reference-s3` are not alike: the first was still touching fresh memory, and the second had 1.3 s of steal time. The runs at 50,000 commits/s with 9.9 and 6.4 ms included a wave of flushes, and the one with 2.6 did not.
The bare program did not sustain that rate in a run of 1 s, since it sends each record by itself.

Ten serial writers each reached 38 to 40 commits/s, about 215 MB/s together, and the small commits beside them had a p99 of 3.9 ms.

## What gained nothing

- **Indexing runs outside the writer, and appends that do not wait for the batcher,** make no difference to `synchronous-writers` (last row). At 50,000 commits/s, they and the placement lowered the median time to complete segments from 84 to 59 µs.
  They stay because reactors [had waited for that lock](read-tail.md).
- **Three segments in flight** lower the thread's CPU time from 55% to 48%, and from 89% to 62% at 50,000 commits/s, but add 0.08 to 0.12 ms before the segment. With a longer round trip they would add more.
- The guess was that the first touches alone explain the tail. With fewer of them, 4.5 ms remained.

## What remains

- The workload also limits the small commits' p99 to twice its earlier value. These runs were too short to measure that baseline, and 3.1 ms passes only if it is above 1.55 ms.
- The thread sends each segment three times, and wakes a sleeping CPU for nearly each send and ticket. That is most of its 60%, in a virtual machine.
- A member takes 0.3 ms to encode a batch of 272 KiB, with five copies into new buffers. The guess was its checksum per sector, but that takes 14 µs in a microbenchmark. Reusing the buffers was not tried.
- In `reference-s3`, the p99 from a segment to its quorum is 4 ms, although the members' writes and syncs have 0.5 and 0.9 ms. The cause is not known.
