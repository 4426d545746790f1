# `commit_stream` had no timeout in a store outage

Found by the tester of the clients, a model.

**Symptom.** It still blocked after 30 s with a timeout of 2 s.

**Cause.** It waited for earlier commits without a limit, and repeated `FinishStream` for as long as the answer was `open`.

**Fix.** The first wait ends after `request_timeout` without an acknowledgement. The server reports no progress of its merge, so the second gets `request_timeout` plus 1 s per MiB.

**Cost.** A server that is slower than that gives an unknown outcome where the call used to wait. That also applies to rewinds, HTTP and SQLite.

**Tests.** `streaming::stream_that_the_server_never_finishes_times_out` and `stream_times_out_behind_a_commit_that_is_still_resent`.

**The queue of merges.** That time included the wait for the merges of other streams, so dozens that ended at once on a slow store could time out. `finish_stream` now has an optional
counter of successful merges while the stream is queued, and the client starts its time again when that changes. In an outage it does not change. Tests:
`stream_waits_for_its_merge_only_while_the_queue_advances`, `a_stream_reports_the_progress_of_the_merges_that_it_waits_for`.
