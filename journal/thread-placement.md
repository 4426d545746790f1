# Thread placement and the read tail

## Problem

On `reference-resident` the median read took 0.2 ms, but p99 was 11 to 39 ms, with the server using
6.4 of its 8 CPUs. The kernel runs with `preempt=none` and a 4 ms tick.

Every figure below is the p99 of the large databases' reads in **one** run of 13 to 42 s. "Quiet" is a
machine that ran nothing else, and "shared" one that had compilers on seven other CPUs. Runs of one
build on the shared machine differed by up to three times, so only the order of magnitude is firm.
[measurements-0.1.0.md](measurements-0.1.0.md) has the repeated measurements.

## Scheduling alone (quiet, before the heap was populated ahead)

| Variant | p99, ms | Note |
|---|---|---|
| Background at nice 10, nothing pinned | 50 | |
| Background at `SCHED_IDLE` | 5.6 and 20 | |
| The same, reactors with a 100 µs slice and CUBIC | 3.4 | |
| 5 reactors on their own CPUs | 1,102 | the reactor with two busy databases saturated |
| 7 pinned reactors, foreground on the eighth CPU | 8.2 | one reactor at 91%, others at 55% |
| 6 pinned reactors, all else on two CPUs | 1.6 | flushes fell behind |

Two things followed: connections must move between reactors by load, and reactors need CPUs of their
own. Six are enough for this load, but peak throughput needs eight. The last two are therefore a
reserve that gets connections only near saturation.

The first rule for the reserve added up the loads of all reactors. A reserve reactor that waits for its
CPU looks busy, which attracted more connections to it: p99 128 ms. The rule now looks at the other
reactors only.

## Lock holders were being preempted (shared)

With pinning and a populated heap, p99 was still 4.1 ms although reactors never waited for a CPU. A
trace of their context switches showed why. In 9 thread-seconds they waited 228 ms for the allocator's
extent lock and 94 ms for cache shards. A background thread had been preempted while holding one, and
needed a tick or more to run again.

| Variant | p99, ms |
|---|---|
| Background at `SCHED_IDLE` on the two service CPUs | 6.4 |
| Background at `SCHED_IDLE` on all CPUs, so that a blocked reactor's CPU runs the holder | 3.3 |
| Equal priorities and 300 µs slices | 3.5 |
| `SCHED_BATCH` with slices of 20 and 100 ms, to make preemption rare | 27 |
| **One CPU for each pool, and one background worker** | 0.82 |

Long slices were a wrong guess: preemption became rare but each one lasted up to 100 ms. One worker
cannot be shipped, since a task that spins would stop all flushes. The pools keep their spare workers,
which wait for a *turn* (`platform/src/cpu_pool.rs`). Reads also stopped waiting for cache shards, and
treat a locked one as a miss. After both, lock waits were 15 ms in 6 thread-seconds.

## The disk blocked the reactors (shared)

The next trace had 119 ms in `blk_mq_get_tag`. An io_uring submission blocks when the device has no
free request, which happened while the disk discarded the blocks of evicted files. Reads in flight are
now bounded below the device's request count, and removed files are shrunk a megabyte at a time. In the
same step the load generator was moved off the CPU that takes disk interrupts. Together: p99 from 3.5 to
0.23 ms, and small-commit p99 from 48 to 15 ms. The three were not measured separately, and the third
improves the measurement, not the server.

## Later runs

The 0.23 ms first did not reproduce in full runs, because of the disk: see [disk-footprint.md](disk-footprint.md).
With that fixed, these were tried, in one or two local runs each on a noisy host:

| Variant | Result |
|---|---|
| Not pinned | Read p99 of a typical second 4 to 8 ms, against 0.5 to 0.9 ms. Pinning became the default. |
| Ingest and pack encoding yield every 64 and 256 KiB, and sockets are polled every 4 tasks | Small-commit p99 32 and 15 ms against 16 and 12, with more CPU. Dropped. |
| A worker passes its turn every 0.4 ms | 16 and 20 ms against 14 and 17, with more CPU. Dropped. |
| A worker passes its turn every tenth of the timeout | A turn had expired whenever its worker was merely busy. Background workers preempted each other 185 times in 14 s, against 574. No gain in latency was distinguishable. Kept. |

## What remains

- About once a second all reactors wait 5 ms for the allocator's extent lock, which sets p99.9. The guess was a
  descheduled holder, but most of it is [page faults](heap.md#growth-under-reads).
- The foreground pool's one CPU is 55 to 75% busy, mostly with bulk commits, and small commits queue behind them.
  See [memory-layer-index.md](memory-layer-index.md).
