# The latency of SQLite transactions

## Problem

The number of round trips had been reduced, but never timed with log servers. The goals were 0.3 ms for a `SELECT` in its own
transaction, 1 ms for an `UPDATE`, the local file's commit rate with eight writer processes, and 1.5 times the local file's time for a
Django view.

A `SELECT` needs two nested round trips: to the server, and from there to the log servers. Bare sockets do that in 119 to 127 µs with four
thread wake-ups. Ours took 460 to 491 µs, because each of its steps ran on another thread.

## Changes

| Change | What it removes |
|---|---|
| The thread that runs the statement drives the client's event loop. | 2 wake-ups per request |
| `read_changes` and `reserve_commit` stay on the reactor. Only a search of files leaves it. | 2 wake-ups per transaction |
| A lone caller polls the links to the log servers itself. Its sockets migrate to its runtime. | 2 wake-ups per transaction |
| A change set has the records of small commits, and the client's cache applies them. | 1 round trip after another process's commit |
| A commit starts the epoch of the first waiting writer under the same lock. | The second log write of a handover, when the waiter's thread woke too late |

Three alternating runs of each on an idle machine with 32 vCPUs, three log servers and a 30 ms store:

| Median latency | Before (9446b10) | After (964c80b) | Local file, WAL |
|---|---|---|---|
| `SELECT`, µs | 470, 460, 491 | 291, 299, 296 | 3 to 4 |
| `UPDATE`, µs | 1,236, 1,268, 1,395 | 1,099, 1,044, 1,108 | 136 to 207 |
| Eight writers, commits/s | 663, 598, 619 | 782, 767, 831 | 4,844 to 6,253 |
| Django view, ms | 9.1, 10.6, 8.4 | 7.9, 7.9, 8.6 | 2.7 to 2.8 |

The changes were not timed one by one. In single runs on a busier machine, the first three took a `SELECT` from 786 to 315 µs and did
nothing for eight writers (529 and 387 commits/s). The last two then gave 757 and 764 commits/s. A trace of `sched_waking` now shows four
wake-ups on the path of a `SELECT`, as with bare sockets.

Polling the client's socket for 300 or 1,500 µs before sleeping gave 607 and 353 µs against 315 µs, so it was removed.

## Why there are no leases

The Django view has 11 transactions, and speedtest1 has 28,000 of a single `SELECT`. Even at the bare sockets' 125 µs, the view would take
1.5 times as long as on a local file. Only a lease avoids that request. Two designs were considered:

- **The client holds the lease.** A confirmed reply promises that no commit is published for 10 ms. A commit revokes the leases while its
  log write is in flight, and waits for their release or expiry. A new attachment and a deletion wait out one duration. A paused reader
  then delays one commit by 10 ms, which is acceptable.
- **The server holds the lease,** and skips the confirmation for 10 ms after the last. That needs no revocation, but leaves one round trip.

Both survive partitions and a stopped process, whose clock keeps running. Neither survives a virtual machine that is paused together with
its clock:

1. The holder gets a lease, and is paused.
2. The lease expires for everybody else. A commit is acknowledged, and its client sends a request to the holder.
3. The holder resumes with time left on its lease, and answers from the old version.

Reading the socket first does not help, since the revocation may have been lost. The holder cannot distinguish this run from one without
a pause, unless it communicates or the commit waits without limit. A default must not give stale rows, and the data path depends on no
clock today. `max_lag_ms` remains for applications that accept a bound in time.

## Why eight writers do not reach the local file

The local file needs one `fsync` of about 0.15 ms per commit, and favors the process that has the lock: 3 to 6 updates per run failed with
"database is locked" after 5 s. Here each commit waits for a replicated sync of 0.4 to 0.6 ms, and then for a round trip to the next writer.

Only pipelining would close that gap: granting the lock on a commit that is not durable yet. The next commit would still be safe, since it
names its predecessor. But the statement could fail with a constraint violation on a row that a failover then loses, and SQLite ignores a
VFS's errors during that rollback. An application that retries with a unique key would take its lost insert for stored.

## What else speedtest1 waits for

Without its single-`SELECT` transactions it took 1.47 to 1.56 s, against 0.52 to 0.59 s. A commit above 512 KiB is bulk data, and waits for
object storage, so that it delays no other database's commits. Admitting it to the log servers while no other database writes would help
only on an otherwise idle server.

## Epochs ran out within a second

Each handover starts an epoch, and a server remembered the last 1,024. At these rates, a `COMMIT` that had been cut off for two seconds
could no longer learn its outcome, and a move ended every read transaction of that age. The list now also keeps each writer's last epoch
and the bounds of each attachment. A longer list would have been copied on every handover, and stored with every release.
