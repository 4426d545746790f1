# Requests waited for seconds in an overload

Found by the project's own runs of `reference-disk`, in which requests reached their timeout of 30 s. That workload retries every refusal, so `workloads/refusals` has copies that accept them.

| Where a request waited | Limit before | Now |
|---|---|---|
| In the client, for a retry after a move or failover | 10 s, or its timeout | [0.5 s](reads-queued-in-the-client.md) |
| For the load of a cold layer | None | [0.5 s](../cold-caches.md#first-reads-that-waited-for-a-download) |
| For the memory of a long replay | None | 1 s, and 50 ms in an overload |
| For a request to the store | 2 s | 1 s. With 0.75 s, a burst of 512 requests on an idle server was refused. |
| In a writer's buffer | `max_writer_buffer_bytes` | [1 s before it is sent](writer-refuses-excess-too-late.md) |

The wait for loads was seen in the runs, and the three other waits of reads were found in the code. The tests for memory and the store are `excess_reads_that_replay_megabytes_are_refused_within_two_seconds` and
`short_queue_of_a_slow_resource_is_served_or_refused_after_a_second`. They cost `throttled` for the part of a burst that takes longer than 1 s.

## Runs

The server had 2 CPUs of a machine with a load average of 40 to 120, so the runs compare only roughly. Each is a single one. In the earlier build only reads accept refusals.

| Longest read or refusal, s | Before | After |
|---|---|---|
| `reference-disk` at 0.3 of its rate | 2.8; 43 in a run in which the server was failed over as slow, and the generator was up to 19 s late | 0.93 |
| `reference-double` at 0.3 of its rate | 4.7 | 0.82 |
| `few-databases` | 0.18 | 0.19 |

## Commits

A commit that a writer has accepted cannot be refused, because later ones depend on it. It waits for the writer's backlog divided by the rate that the server will accept.
With 2 MiB, bulk commits took up to 2.6 s while compaction had no CPU time to spare. With an unlimited buffer they took 7 and 30 s. Small commits took at most 0.23 s.
The waits of `cost/uniform-writes` are probably of the same kind. That workload was not run again.

A limit in time was not built then. A writer that refuses once its oldest commit is 1 s old has by then accepted a second of the offered rate, which takes 15 s at a fifteenth of it. A limit that follows the
acknowledged rate cannot tell an overload from a slow store, where a deep pipeline is what sustains the rate. Both would refuse programs that rely on the documented buffer.
The [later limit](writer-refuses-excess-too-late.md) counts only the commits that are not in flight.
