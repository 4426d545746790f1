# Extreme inputs

## Problem

Only 44 of the 60 seeds of `testing/extreme-inputs` passed. Seed 2 took the server to 516 of 512 MiB, seeds 0 and 14 delayed another database by
404 and 296 ms, and 14 seeds by 21 to 94 ms.

The delays were located with `perf record --switch-events`: find the longest time for which the observer's thread did not run, and list the reactor's
samples within it. The memory faults were found by reading the code. The changes were measured together, so each figure is that of a seed which
exercises the cause, and not that of one change alone. Each is from one run.

## Memory

A fully populated heap has about 437 MiB resident. The size of the cache and the threshold of its sweep were suspected first, and did not have to change.

| Cause | Change | Peak, MiB |
|---|---|---|
| The fetch of a 512-byte page was charged 512 bytes, but holds a future, an index block and a disk buffer. | It is charged at least 8 KiB. | Seed 2: 516 to 437 |
| Queued `OpenWriter` requests reserved nothing, on 400 connections with up to 4,096 each. | They reserve memory like queued reads. | Seed 32: 501 to 461 |
| After a turn, a connection is charged what it retains, whatever its share. A queue could grow into that charge, which raised it for the next turn. | After a forced charge, a queue grows only if its database is within its share. | Part of both |

Reserving the total of all buffers did not remove the third cause: charges are rounded up to 32 KiB, and a queue could still grow by that much in each turn.

## Delays

| Cause | Change | Delay, ms |
|---|---|---|
| An attempt on a memory layer replayed up to 16,384 records, each of which can copy 64 KiB. | Memory layers use the work budget and the resumable replay of chunks. | Seed 0: 404 to 7 |
| A queued lookup that failed after a slice of replay did not count against the turn, so one turn ran hundreds. Collecting the records was not the cost. | A failed lookup reads the clock. | Seed 14: 296 to 10. Seed 36: 73 to 9 |
| After a fence, a sender's whole window of commits was validated in one turn. | `617b9f7` admits it over several turns. The profiled build did not have that commit. | Seed 27: 44 to 10 |
| The generator's 400 sockets grew its own descriptor table. That blocks `open` for an RCU grace period, and the observer opens `schedstat` within each read. | The generator grows the table first, as the server does. | Seed 2: 36 and 60 to 6 |

The last was a fault of the measurement. The reactor's CPU time did not reveal it, because the flood kept the reactor busy while the observer was blocked.
Before it was found, those delays were attributed to the first turn of each connection, whose duration was not charged. It is charged now, up to 2 ms, which
did not remove them.

In these runs, a failed lookup ended a turn that had used its time of 16 to 160 µs. One run of `reference-disk` for 15 s then had a read p99 of 3 s, from the backlog of its
cold start. It had no control run, but the threshold was raised to 500 µs as a precaution, so that ordinary misses do not shorten a turn.

## What remains

59 seeds pass. Seed 43 delayed one commit by 30 ms, and had passed with 5 ms before. It was not profiled.
That seed commits 8 MiB of incompressible images at a time, and delayed no read by more than 4 ms. The run had seeds 0 to 59, phases of 1.5 s, and three clusters at once on 8 CPUs each.
Every seed stayed within the memory limit of 512 MiB, with at most 469 MiB.

Two uses of memory are still not charged, although no seed exceeds the limit with them: the chunks that a read pins while it replays a very large
commit to one page, and the free allowance of each connection.
