# Throttled reads timed out in a slight overload, and beside an idle server

- **Found by** the [measurements of `reference-disk`](../cost-of-the-fixes-after-0.4.0.md#fifth-measurement), which a model ran. The timeouts of the [soak](../soak.md#runs-after-release-040) may have the same cause, which was not shown.
- **Symptom:** up to 231,007 reads were throttled until their timeout of 30 s, while the server answered most reads of the same databases within 100 ms.
  In that run the load ended at 60 s. From 64 to 72 s the server and its disk were idle, and the remaining reads still timed out.
- **It is no regression.** Release 0.4.0 had 77,236 timeouts in the same measurement, and has the same code.
- **Trigger:** the workload needs nearly all of the server's disk and CPUs. On a slower host, a disk read takes 1.1 ms instead of 0.2 ms, and the server falls about a tenth short.
- **Cause:** the client's `RetryPacer` made that shortage much worse for reads without a retry budget.
  1. A read that was refused again went to the end of the queue. Its latency was a multiple of the backlog's, and its next delay grew with that wait, to 2 s.
  2. Once the oldest reads reached their timeout, each token went to a read that timed out before its response, so no retry succeeded.
  3. The probe, which restarts the retries when nothing succeeds, began its 20 ms again with each holder. Holders timed out faster than that, so no probe was sent.
- **Fix:** a read waits behind the backlog once, and afterwards behind at most 64 first waits. That wait does not lengthen its delays. In the last tenth of its timeout, it moves to the end of the queue. The probe's time outlives its holder.
- **Result,** on the paused clock, with 2,000 reads/s, a timeout of 30 s, and a mock that refuses its excess at random. The fix then allowed 256 first waits:

  | Capacity | Duration, s | Timeouts before | After | Requests before | After |
  |---|---|---|---|---|---|
  | 90% | 60 | 430 | 0 | 178,356 | 185,012 |
  | 80% | 40 | 1,151 | 0 | 124,653 | 130,101 |
  | 80% | 60 | 7,028 | 2,083 | 178,330 | 192,580 |
  | 70% | 60 | 35,874 | 12,008 | 145,464 | 190,253 |

- **Result on real processes:** `pagestore bench` sent 2,000 reads/s for 45 s to one database whose `max_reads_per_s` was lower. The nodes were the same, and each row is one run per client.

  | `max_reads_per_s` | Timeouts before | After | Longest read after, s |
  |---|---|---|---|
  | 1,700 | 332 | 0 | 16.6 |
  | 1,400 | 4,704 | 0 | 26.1 |

- **`reference-disk` can still have timeouts,** and [its runs](../cost-of-the-fixes-after-0.4.0.md#sixth-measurement) show no gain: no client can make up for a host that loses much of its CPU time.
- **Cost:** more retries reach an overloaded server, as the first table shows.
- **What failed:** with 256 first waits, each further refusal cost 0.75 s at 1,000 reads/s, and one read still reached a timeout of 10 s.
- **Wrong guesses:** that the disk's cost model stays at its minimum of 8 transfers. About 60 were in flight during the overloads. That fell to 11 in one burst of discards, and recovered within 2 s. The server keeps no debt of disk time, and the commits after 0.4.0 are not needed for the timeouts.
- **Tests:** `repeated_refusals_in_a_slight_overload_cause_no_timeout` and `backlog_drains_after_an_overload_although_its_oldest_reads_are_timing_out`.

## Fixed later: new reads overtook the refused ones

A new read was sent at once, so the refused ones got only a part of the capacity. They waited up to three times as long as in their order of arrival, which caused the remaining timeouts in the table.
The [fix](../reaction-budgets.md#one-pacer-for-throttled-reads) is the first option below, restricted to a backlog that advances. Its test is `backlog_that_the_server_can_serve_within_the_timeout_causes_no_timeout`.

| Option, not built at first | Why |
|---|---|
| New reads queue behind an old backlog | Cached reads, 70% in this workload, would wait too. In a store outage or a heavy overload, the database would serve far less than it does now. |
| More retries per success | They win capacity only by getting more requests refused, which costs the overloaded server CPU time. |
| The server prefers the reads with the lowest `deadline_ms` | Probably right. It changes both of the server's read queues, which refuse on arrival, and that was too much just before a release. |
