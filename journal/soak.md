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

All ran on one virtual machine with 8 vCPUs, on a busy host. None had a violation.

| Run | What did not level off | Cause | Change |
|---|---|---|---|
| 20 minutes | Catalog objects: 5 to 34, growth 1.60 | A snapshot came only after 256 chunks, 2.5 hours at this rate. | It now comes once the chunks hold a change per database, and at least 8 chunks. |
| The same | One server's local disk, growth 1.55 | Six busy databases move among three servers; the other two had 0.76 and 0.70. | The test was wrong. It judges the sum. |
| 35 minutes | Log objects, growth 1.16 | See below. Their bytes grew by 1.04. | None, and the limit stays. |

The count of log objects is usually 1,500 to 2,200, but it peaked at 29,525 and 32,957. While the disk
is slow, deletions of trimmed segments time out and the next checkpoint repeats them. It recovered each
time.
