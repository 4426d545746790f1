# An executor for the tasks of databases

## Problem

A stuck task must delay no other. On tokio's multi-threaded runtime that took two unstable options, so the server did not build without
`--cfg tokio_unstable`. Spare workers on one CPU also preempted each other inside locks, which a scheduler in tokio's thread hooks prevented. Tasks ran in FIFO order.

## Options

| Option | Assessment |
|---|---|
| A watchdog that wakes an idle worker | It restores timers and sockets. But the last task that the stuck one woke stays in its LIFO slot, and that can be the commit log's writer. |
| `block_in_place` around each poll | It hands the worker's queue to another thread on every poll, which the foreground CPU cannot afford. Not built. |
| Own threads beside tokio's workers | Two busy threads per CPU, which is the preemption that cost p99 before. Not built. |
| **Own threads that also drive a current-thread runtime** | Chosen. Any thread may call `block_on`, so a worker drives the runtime between tasks, and polls tasks outside it. A stuck worker is replaced by a new thread. |

With 16 CPUs or more, the runtime gets threads of its own, because one CPU would limit the traffic to object storage. That case has not been timed.

## Measurements

`reference-resident` for 30 s, alternately on 0e39fcd and eddd481, which also changed the connections' queues. The host was noisy, and p99 follows
its steal time, so these runs show only that there is no large regression.

| | Steal time, s | Read p99, ms | Commit p99, ms | Server CPU, s |
|---|---|---|---|---|
| Before | 78, 76, 18 | 5.8, 4.9, 1.8 | 56, 49, 33 | 176, 163, 167 |
| After | 75, 46, 31 | 5.2, 3.1, 2.3 | 51, 38, 35 | 163, 167, 167 |
