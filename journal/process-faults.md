# Faults in real processes

The simulation cannot show what real threads, sockets and disks do. The fault runner and the stuck-task
tests cover those. [docs/internals/testing.md](../docs/internals/testing.md) has the method and the current results.

## Decisions

| Problem | Choice | Rejected |
|---|---|---|
| Partitions on one machine | A proxy per link | Network namespaces and packet filters need privileges that CI may lack. |
| A full disk | `RLIMIT_FSIZE` on the running server | A small tmpfs needs a mount. |
| Clock jumps | An offset behind `--enable-failpoints` | libfaketime is another dependency. The offset misses request signing, so the run on separate machines steps the system clock. |
| Which unacknowledged commits were stored | The next epoch's start LSN decides, so there is one log and no search | A general linearizability checker |
| The client hides refusals and follows routes | Add single attempts at random servers | A second client without retries |

## What the tests found

- **Files of deleted databases stayed for ten minutes**, in 13 of 13 runs of 38 faults. A restart or an
  abandoned move leaves a spare directory, and the delete went to another server. A server now reads the
  manifests of its spare directories, at most 32 per second.
- **A spinning ingest task stalled another task.** The test hung in the first CPU-loop case on the
  foreground runtime. Tokio keeps the task that was woken last in a LIFO slot that other workers cannot
  steal from, and the failpoint had just woken the request that waited for it. With `disable_lifo_slot` and
  `enable_eager_driver_handoff` the case passes. They were enabled together, and their effect on commit
  latency was not measured.
- **A request that waited for a stuck task was not refused by the shutdown.** `run_task` awaited only the
  task, which cannot be dropped while it occupies a thread. It now also awaits the cancellation.

No run found a lost commit, a wrong page or a backward durable LSN.

## Mistakes in the tests

- The leak check compared each controller with itself, so a standby that became active looked like a leak
  (6 to 20 tasks). Its first replacement compared only the highest count of each role. A model that did not
  write it found that weaker: the standby could leak 26 tasks, and a server could hide behind another. Now
  each server is compared with itself again, and the controllers by rank, lower with lower and higher with
  higher. The large runs in `docs/internals/testing.md` predate this.
- One set of 14 runs (1,330 faults) is void: the executable was replaced after about 185 s by one with
  another layer format under the same version number. It gave 3,923 `data_corrupt` errors, none before
  187 s, and no wrong page. The same seeds then ran clean on one executable.
- The controller's task gauge at first counted only the runtime that served `/metrics`, so the large run
  says nothing about controller tasks. It now sums all runtimes.
- A check of a history that is still being written reports `database_not_found` without a cause, because a
  delete is recorded when it returns.
- `kill(SIGSTOP)` returns before the process has stopped. Once, with three test suites on seven CPUs, a
  "stopped" server acknowledged the next commit, so the failover that the test waited for never came. The
  cause is inferred from the logs, which show no failover. The launcher now waits for the stop.
- Ports up to 32,000 collided with the ephemeral range of a sandbox.

## Earlier runs

Both used the `dev` profile. The 17 runs shared one machine with 32 AMD EPYC cores and data in tmpfs. Durations include the
time under faults.

| | 17 runs at a load average of up to 400; 7 with `--pin-threads`, 3 with MinIO | `load` for 290 s on 7 virtual machines |
|---|---|---|
| Commit | `aed1ef2`, `ff72b69` | before `a62b557` |
| Seeds | 0 to 13; with MinIO 0 to 2 | |
| Faults | 1,255 | 12 power losses (6 of the object server, 2 of all servers), 16 partitions, 7 steps of the system clock by 2 hours |
| Moves | 7,314 | 3,360 |
| Deletes | 34,214 | 5,877 |
| Acknowledged commits | 961,689 | 220,421 |
| Verified pages | 1,016,818 | 223,580 |
| Refusals of fenced writers | 77,079 | 8,116 |
| Longest move, delete, SIGTERM | 62.4 s, 26.0 s, 11.5 s | 7.2 s, 5.1 s, none sent |
| Violations | 0 | 0 |
| Leaks | 0 | not checked |

At a load average of 400 on 32 cores, the stuck-task test with 2,000 databases failed: uploads exceeded their 4 s timeout,
and releases answered `unavailable`.

## Runs of `d1a330d` and `782555b`

One run of commit `782555b`, with seed 0, had 76 faults, 150,285 commits and no violation.
The runs below are of commit `d1a330d`, in the `dev` profile with debug assertions. They ran in parallel on one machine with 32
AMD EPYC cores and data in tmpfs. Durations include the time under faults.

| | 4 runs, 2 with `--pin-threads` | 1 run with MinIO |
|---|---|---|
| Seeds | 14 to 17 | 3 |
| Faults | 302 | 64 |
| Moves | 7,339 | 1,630 |
| Deletes | 11,554 | 2,780 |
| Acknowledged commits | 531,629 | 128,382 |
| Verified pages | 567,210 | 134,509 |
| Refusals of fenced writers | 19,309 | 4,886 |
| Longest move, delete, SIGTERM | 10.9 s, 10.8 s, 4.8 s | 10.6 s, 7.7 s, 0.6 s |
| Violations | 0 | 0 |
| Leaks | 0 | 0 |

## Stuck tasks among 2,000 databases

The test suite uses 20 databases. With 2,000, on a virtual machine with 4 cores and the `dev` profile
(`cargo test -p pagestore --test faults -- --ignored --nocapture`), one run took:

| Stuck task | Its database: await, CPU loop, system call | The other 1,999, in the same order | The other 1,999 without it |
|---|---|---|---|
| Ingest | 3.0, 6.0, 6.0 s | 1.0, 1.4, 1.3 s | 1.7 s |
| Flush | 0.3, 3.1, 3.1 s | 1.3, 1.4, 1.3 s | 1.5 s |
| Compaction | 0.2, 3.0, 3.0 s | 1.8, 1.5, 1.4 s | 1.4 s |
| Eviction | 0.3, 3.7, 3.3 s | 1.4, 2.0, 2.4 s | 1.7 s |
| Download | 0.3, 3.2, 3.5 s | 2.5, 2.3, 2.1 s | 2.1 s |
| A client that never reads | 0.1 s | 2.1 s | 2.1 s |

With `--pin-threads` on 8 AMD EPYC cores, at commit `d1a330d`, the stuck database took at most 6.0 s and the other
1,999 took 0.2 to 0.5 s. The test needs idle CPUs; otherwise uploads exceed their 4 s timeout and releases answer
`unavailable`.

During an object store outage, a server with an unacknowledged commit exited 19 s after SIGTERM.
