# Where slow reads wait: preempted lock holders and BBR

## Problem

Without followers, `reference-disk` had a median read latency of 0.3 ms, but a p99 of 6 to 15 ms. In every run, the large databases had seconds with a p99 of several hundred milliseconds.

## What blocks a reactor

The reactors are 90% busy, so the backlog of a stall takes several times as long to drain. These are their waits for locks above 0.7 ms, in a trace of 6 s with user stacks, on a host that also ran a compiler.

| Lock | Waits | Total, ms |
|---|---|---|
| The commit log's batcher | 46 | 62 |
| The disk's cost model and fair queue | 11 | 20 |
| The allocator's extents | 4 | 15 |

The segment thread and the disk threads take these locks. They share their CPUs with the service workers, which compute for many milliseconds without blocking. The waits of 1 to 4 ms fit a holder that waits for the kernel's next tick.

## Options

Each value is one run of the first 18 s of `reference-disk` without followers, on an otherwise idle 32-core machine, with at most 1.1 s of steal time. All but the last row are of one build with temporary switches.
The latencies are of the large databases' reads from the fourth second on.

| Variant | p99, ms | p99.9, ms | p99 of the worst second, ms |
|---|---|---|---|
| Before | 20; 12 | 367; 297 | 376; 312 |
| Disk threads with a time slice of 100 µs | 4.8 | 199 | 210 |
| **Service workers yield their CPU between slices** | 19; 2.4 | 314; 11 | 331; 9.5 |
| Yields, and sockets polled every 16 tasks instead of 61 | 3.0 | 28 | 34 |
| Yields, and three times the time limit of a turn | 2.8 | 25 | 23 |
| Yields, Reno on the server, and rings that charge their disk time only above 16 reads | 2.0 | 9.0 | 5.9 |
| That, with the short slices and the longer turns | 2.0 | 6.7 | 3.7 |
| **BBR replaced**, without yields | 2.8 | 13 | 5.1 |

No variant changed the CPU time per operation, which was 41 to 44 µs.

Yields alone left a second with 331 ms, in which the small databases were unaffected. That points at single connections. The host's default congestion control is BBR, which about every 10 s
allows only four packets in flight for 200 ms. Sockets that would use BBR now use CUBIC, or Reno where CUBIC is not allowed.
Four of seven runs with BBR had a second above 200 ms, and none of three without it. No socket was traced, so the probe as the cause is an inference.

The higher threshold for charging disk time was not kept, since many rings could then exceed the device's queue. Longer turns were not kept, since they delay other databases under overload.

## Wrong guesses

- **Congestion control had been [ruled out](batched-reads.md) on a bare server.** Those runs lasted 2 s, so they ended before BBR's first probe.
- All backlogs were attributed to a lack of CPU time.

## What remains

- **A slow host still causes backlogs.** One whole run with both changes had 36 s of steal time, and a read p99 of 409 ms. The server used 7.0 to 7.8 of its 8 cores.
- The first three seconds have a p99 of up to 100 to 800 ms in every run. In all ten short runs but one, the fourth second had at most 2 ms.
- In a profile on a busy host, the reactors spent 2.7 cores in the kernel: 1.17 sending, 0.41 receiving, 0.11 in `epoll_wait`, and 0.9 unclassified, whose symbols are mostly those of disk reads. The largest user symbol was `memmove`, at 0.27.
- With one CPU and 6% of the rates, the read p99 was 10 ms with both changes and 15 ms without, in one run of 14 s each. In a profile on a busy host, the segment thread took 0.22 of that CPU, and first touches of memory 0.08.
- The batcher's lock is still shared between reactors and the segment thread. Appends through a queue would remove that wait.
