# Cold caches, and reads through a move

## The problem

In `read-only-failover`, the median database paused for 3.2 s and the worst for 9.5 s, and 362,000 reads were refused. Detection took
about 0.8 s, the first attach ended 0.3 s later, and the others took 2.4 s more. The rest was cold caches: reads of single blocks fetched 1.3 GB
through the foreground thread, while the downloads that would have ended them had the lowest share and waited for their local copies.
A planned move had the same cold start, after four round trips in which nobody served.

## What was built

| Change | Reason |
|---|---|
| A cold layer is loaded whole, and its readers wait for that load. | The backlog of a pause touches nearly every layer anyway. |
| Survivors fault in memory for the fullest other server's databases. | A new huge page takes 8 ms here. It costs resident memory while nothing fails. |
| Background threads get all CPUs during a takeover, each thread its own. | A profile, taken on a busy machine, showed four workers on one or two of seven CPUs. |
| The source of a move serves reads until the destination is warm. | Pages at durable LSNs never change. Commits wait one more round trip. |
| Every database is warmed up after SIGTERM, for up to 10 s. | Only the busiest 96 were. The exit now takes 8 to 9 s under the peak load. |
| The number of concurrent attaches follows the store's latency. | 192 were in use throughout a failover on a 30 ms store. |
| Clients suspend their retry budget for 10 s after a failure. | It dropped the reads that had waited through the pause. |

The changes were measured together, not one by one.

## Results

These are the pauses of the median and the worst database, in shortened runs with fresh seeds, from builds without link-time optimization.
The first and the last column have one run each, with the peak faults at 12 s. The middle one has three, on another machine.

| Workload | Loads and read period | All of the above | Also with clients' retries paced |
|---|---|---|---|
| `read-only-restart` | 1.4 / 50 ms | 0.9 to 3.8 / 13 to 36 ms | |
| `peak-restart` | worst 2.95 s | 5 to 12 / 798 to 904 ms | |
| `read-only-crash` | 1.3 / 2.4 s | 3.5 to 7.8 / 4.6 to 10.5 s | 2.2 / 3.1 s |
| `read-only-failover` | 2.6 / 3.3 s | 2.8 to 3.3 / 3.7 to 4.1 s | 2.4 / 3.1 s |
| `peak-crash` | | 3.7 to 6.9 / 13.0 to 17.7 s | 3.9 / 13.2 s |
| `peak-failover` | 2.4 / 12.8 s | 3.8 to 3.9 / 14.0 to 14.5 s | 2.4 / 10.1 s |
| Refused reads per crash or failover | 22,000 to 407,000 | 0 to 54,000 | 0 |

Suspending the retry budget alone was a mistake: the whole backlog was resent again and again.

## Where the seconds still go

In the last `peak-failover`, the first reads were served after about 1.1 s, and no commit waited more than 3.3 s. The worst read took 3.3 s
in small databases, 4.7 s in medium ones, 7.3 s in large ones and 10.1 s in those that write 40 MB/s. So the limit is
loading 6 GB, at under 1 GB/s, on CPUs that also carry the whole load and its backlog. In `peak-crash`, the first reads were served after
2 to 3 s, and the server then used 7.0 to 7.8 of its 8 CPUs for over 10 s, because a new process must also fault in all its memory.

## What was not built

- **Inherited logs** would take the uploads out of an attach. The worst pause is set by the loads, which end seconds after the attaches.
- **A standby with warm caches** is the only option that removes the loads from the pause. It doubles the memory of the databases that have one.

## First reads that waited for a download

The capacity measurements showed first reads of cold data that waited for 4 s, because a layer's third miss starts its load, and the loads of all databases queue.

**First fix.** After 0.5 s, a read also fetched its single block if at most four waited for that load. The reads of a busier layer still waited, without a limit, and a refusal of the single block was ignored.

**Fix.** Reads wait until 0.5 s after the start of the load, so consecutive reads do not each wait again. Then every read also fetches its block, and returns that outcome, which can be `throttled`.

**Cost.** Single blocks take CPU time from the loads of a saturated server. In three alternating runs of `read-only-failover` at 0.4 of its rate on 3 CPUs of a very busy
machine, the survivor read 95,000 to 190,000 single blocks instead of 27 to 2,000, loaded 0.3 to 0.8 GB instead of 1.0 to 1.9, and had the longer pause each time.

**Tried and reverted.** While loads were queueing, a read got `throttled` if more than four waited for its load. A tester, a model, showed that loads also queue on an idle server, for their
buffers. On a store with 2 MB/s per connection, ten exports that had taken 5 s all timed out, and SQLite scans took 245 s instead of 6.
The refusals also cost CPU time: in three such pairs of runs with the final rule, the survivor refused 139,000 to 202,000 reads for their loads, read 5,500 to 14,000 single blocks, and used 18 to 25 CPU seconds instead of 16 to 19.
In those and one more pair, the worst pause was 9.1, 13.4, 9.3 and 9.5 s, against 9.6, 5.2, 3.9 and 11.4 s before. The machine's load varied as much, so a longer pause is neither shown nor excluded.

**What remains.** A request waits for its database's attach. With 2 CPUs for the survivor of `peak-failover`, the last of 2,000 attaches ended after 10 s.
The paused clock has no CPU time, so the expected failure `reads_after_a_takeover_do_not_wait_for_a_saturated_background_executor` shows only one part of that: all but 16 concurrent attaches wait for the background executor.

**Tests.** In `cold_reads`: `many_cold_reads_do_not_wait_for_a_slow_download`, `cold_reads_are_served_while_loads_are_queueing` and `consecutive_cold_reads_wait_only_once_for_a_slow_download_and_none_is_refused`.
