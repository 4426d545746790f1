# The soak test

## Problem

No run was longer than a few minutes, and the fault runs restart every node, which hides a slow leak.

## Design

| Choice | Alternative | Why |
|---|---|---|
| The runner samples nodes and lists objects | A script beside it | The runner knows the process ids across restarts, and its pass rule judges the result. |
| The SQLite bank runs in rounds, each on new databases | One long bank | Its `transfers` table only grows, so stored bytes could not level off. |
| One of three servers is never restarted | Rolling restarts | A leak accumulates in it. |
| Median of the last third over that of the middle third, at most 1.15 | A fitted slope | Restarts and checkpoints make spikes and sawtooth curves. Growth from zero at a constant rate gives 1.67. |

Resident memory is a weak signal for a server: it keeps freed memory, and a leak would first shrink its
cache. The limit is therefore only 1 GiB, which the cache fills within a minute.

## Runs

All ran on virtual machines with 8 vCPUs, on busy hosts. None had a violation.

| Run | What did not level off | Cause | Change |
|---|---|---|---|
| 20 minutes | Catalog objects: 5 to 34, growth 1.60 | A snapshot came only after 256 chunks, 2.5 hours at this rate. | It now comes once the chunks hold a change per database, and at least 8 chunks. |
| The same | One server's local disk, growth 1.55 | Six busy databases move among three servers; the other two had 0.76 and 0.70. | The test was wrong. It judges the sum. |
| 35 minutes | Log objects, growth 1.16 | See below. Their bytes grew by 1.04. | None, and the limit stays. |
| 60 minutes | Log objects 1.69, log bytes 1.16, read p99 1.97, commit p99 2.50 | Probably the host: the generator's send lag rose from under 0.9 to over 2.3 ms in the same period. | None. |
| 35 minutes, on 42aa8c8 | Log objects 1.18, read p99 1.83, commit p99 1.31 | The same: from under 1.4 to over 2.3 ms. | None. |

The count of log objects is usually 1,500 to 2,200, but it peaked at 29,525 and 32,957. While the disk
is slow, deletions of trimmed segments time out and the next checkpoint repeats them. It recovered each
time. Since f59b519 the object server deletes long lists on several threads. The one run with that
change had no such timeout, and a peak of 4,141.

The report does not record the CPU time that the host steals, which would have settled the cause.

## An open regression

Commits were slower on 42aa8c8 than on the build of the 60-minute run. In alternating runs of 30 s, their
p50 / p99 was 11.5 / 522 and 16.7 / 612 ms, against 8.8 / 180 and 7.5 / 164 ms. Only the older build had
link-time optimization. It has not been bisected; 51fe8a0, which slows senders while the disk is slow, is
the first suspect.
