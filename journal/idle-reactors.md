# Flushes and compactions on idle reactors

## Problem

On a busy host, flushes, compactions and uploads of 200 MB/s need 1.3 cores. They had one CPU, and were lent more only while the reactors were under half busy.
Ingest then fell behind with several cores idle.

## Options

| Option | Assessment |
|---|---|
| A `SCHED_IDLE` thread on each reactor's CPU | It is preempted while it holds locks, which [cost 3 to 20 ms of p99](thread-placement.md), and starves on a saturated CPU. Not built again. |
| Ordinary tasks on the reactors' runtimes | They have the priority of reads, and a stuck one stops its reactor. Not built. |
| Connections and tasks on all CPUs alike | Each further thread with connections costs a bare server 0.2 cores in wake-ups, and disk threads would preempt reads. Not built. |
| **One thread per CPU, which polls tasks outside its runtime** | Chosen. Service workers guarantee progress, so reactors need no quota or timer. Another thread takes over the runtime of a stuck task. |

It replaces the two pools, their runtimes and the lending of CPUs.

## Measurements

The load is the commits of `reference-disk` with only the 7,000 reads/s of its busy databases, on 8 CPUs. Each row is one run of 22 s on a host that was saturated by compilers.
No build with this step alone was timed, so the second row includes the [one-pass ingest](ingest-path.md), and the third also the [arena](arena.md).

| Build | Cores | p99 of bulk commits, s | p99 of small commits, ms | Service workers' cores in stretches of 6 ms or more without `epoll_wait` |
|---|---|---|---|---|
| Before (two runs) | 3.5, 3.7 | 20, 15 | 51, 33 | |
| Idle reactors | 6.2 | 1.7 | 198 | 0.69 |
| With sliced uploads and cache fills | 6.6 | 0.7 | 48 | 0.28 |

On an otherwise idle machine the old design also kept up with this load. [ingest-path.md](ingest-path.md) has those runs.

## Wrong guesses

- **Long polls on service workers seemed harmless,** since those have no connections. But packs wait behind them, and polls over 12 ms replaced the threads continually.
  The CRC-64 of a layer, its send and its insertion into the block cache now yield. Most of the remaining stretches are sends. Under 1% of the reactors' time is in stretches of 3 ms or more.
- **Half of the time for tasks does not suit a single CPU.** Near saturation on the busy host, read p99 rose from 8 and 11 ms to 37 and 80. Flushes now get a ninth there.
  That did not remove the regression. On the idle machine, at 6% of the reference rates, p99 is 1.6, 28 and 24 ms, against 1.8, 0.7 and 0.8 before, and the worst read
  is 110 ms. The cause is unknown. Suspects are first touches of the arena's huge pages in a flush, and indivisible work such as a large upload's SHA-256, which no longer run on a thread of low priority.

Two CPUs showed no difference in two runs on the busy host. Twenty CPUs, TLS and other page sizes were not timed.
