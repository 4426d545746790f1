# Moving thousands of databases without stalling the rest

`fleet-measurements-0.1.0.md` has the conditions and the current results. "Before" is commit 8a3171d. Most changes
were measured together; this entry says where one was measured alone.

## The problem

A restart paused databases for up to 1.65 s, a failover raised other databases' commit p99 25-fold, and
a 40 MB/s database served again after 7.2 s.

The servers' audit logs explained the restart. A release takes 6 ms alone, and took up to 680 ms (the median
of one second) during a drain. The CPU profile was flat. With 256 moves in flight and a saturated store, the
latency of a move is 256 divided by the throughput, so nearly all of a pause was queueing. A failover had
the same shape, with about 12 requests per database.

## Restart

| Change | Reason |
|---|---|
| Moves start evenly over 3 s | A limit on concurrency depends on the store's latency. A rate does not, and the target allows 5 s. |
| No warm-up, except for the 96 busiest | It halves the requests of a move. The 150 ms warm-up often timed out under load anyway. |
| The exit waits for releases, not attaches | One slow destination held a server for the whole 6 s timeout. |
| The commit log has its own connection pool | Not measured alone. |
| Attaches and releases beyond 16 run in the background | Not measured alone. |

Three alternated pairs on one machine, with 2,000 databases per server:

| | Before | After |
|---|---|---|
| Pause p50, ms | 182, 152, 346 | 15, 18, 28 |
| Worst pause, ms | 1,210, 853, 3,061 | 127, 163, 274 |
| Slowest exit, s | 4.3, 3.9, 7.4 | 3.1, 3.1, 3.6 |

Three more runs on another machine had worst pauses of 184, 2,495 and 513 ms. A floor of 700 moves per second
was too fast for 1,000 databases per server (650 to 3,800 ms, against 243 to 452 ms at 333 per second, on
different machines).

The cost: an exit now takes 3 s even where it could take 1.5 s, and the first read of a database on its
new server goes to object storage.

Skipping the early flush of a small database would save two requests per move. It was built and
removed, because the destination then lacks the newest layer and the move is not warm.

## Failover

| Option | Outcome |
|---|---|
| Let the manifest inherit the sealed log, and serve before any upload | Not built. It needs a new manifest format and a change of the ownership protocol, and still waits for the download. |
| Append the recovered entries to the survivor's own log | Not built. It saves one PUT per small database and nothing for a large one. |
| Upload each batch of the log while the next is downloaded | Chosen. On separate machines the busy database's attach took 1.0 to 1.7 s. The old build took 4.2 s in the earlier runs, but 1.7 s when it ran once more beside these, so much of the 7.2 s was a slow machine. On loopback the pause fell from 3.0 s to between 2.4 and 2.6 s. |
| Give each survivor a range of ids, and read packs through shared windows | Chosen. With the manifest reads that were dropped, a failover on one machine sends about 13,000 requests instead of 23,000. |
| Start 1,600 attaches per second | Chosen. |
| Start 900 per second | Other databases' commit p99 was 56 and 113 ms instead of 121 ms on a quiet machine, and no better on a slow one, where the worst pause reached 5.2 s. Rejected. |

Building the batches in parallel would be wrong: a flush chooses its partitions from the layer map, which
must already have the previous batch. Only the uploads overlap.

On one machine the other databases' commit p99 still rises more than tenfold. Two survivors, the object
server and the generator share 8 vCPUs, which are saturated for over a second. On separate machines it rises
1.0 to 1.3 times, but from 80 to 200 ms, where the earlier 25-fold rise was from 30 ms to 747 ms.

## Prefetch

The hot set of a busy database was mostly history below an image, because writing a layer counts as a use.
It now has 16 MiB of such layers at most, and a prefetch has 16 MiB in flight instead of 8 whole layers. In
the first comparison, the other databases' read p99 in the worst second fell from 20 to 5 ms. The longest
move took 1.7 to 2.1 s instead of 2.8 to 3.3 s. A prefetch also ran for 6 s after a warm-up of 3 s, in
competition with the move itself; it now gets the timeout.

## Controller

| Version, at 1,000 creates and deletes per second | Cores |
|---|---|
| Before: 8 LISTs per purge, and 3 requests per delete | 1.0 to 1.9 |
| Servers purge, and a delete goes straight to the owner | 0.84 to 1.08 |
| Catalog commits at least 25 ms apart under load | 0.80 to 1.02 |

Alternated on one machine, the last step gave 0.50 and 0.53 cores against 0.54 twice. The guess was that batching would halve the rest, since 2,500 creates per second in a closed loop cost only
0.6 cores. It did not. The profile is flat, with a third in the kernel. One foreground thread instead of
two is untried.

The second purge still lists every endpoint. Without it, an upload of a suspended former owner would stay
forever.

## What the runs found

- **A fenced server could die silently.** One suspended server logged that it would restart, and was
  gone. `CommandExt::exec` restores the default action of SIGPIPE before `execve`, while other threads
  write to connections that broke during the suspension. The exit status was not recorded, but a test
  reproduces that death with `exec`, and passes with a plain `execv`.
- **One starved object server stops the cluster.** Three of four runs with 100 servers had one that lost 3
  to 7 of its 8 vCPUs. In the first, its accept queue overflowed 566,000 times. The controller opened a
  connection per pending create, lost its lease, and got 40,000 lookups per second. Creates are now
  bounded, the catalog has its own pool, and clients back off further after 5 s. In the second, the
  controller failed several healthy servers over, and later recovered. The controller peaked at 2.7 cores and 871 MiB in
  the first, and at 2.0 cores and 633 MiB in the second. In the third, the load did not finish in time. Every log
  still writes to every object server, so nothing routes around a slow one.
- **Steal time decides most outliers.** It moves between machines within minutes, so choosing quiet
  machines before a run helps little. Compare only alternated runs, and record it per second.
