# A writer that outran its server refused commits only at 256 MiB

Found by the project's own [overload runs](waits-in-an-overload.md).

**Symptom.** Commits waited for seconds, or timed out, before `submit` returned `throttled`.

**Cause.** The only limit was in bytes, and the wait is those bytes divided by the rate that the server accepts.

**Fix.** `backlog_limit.rs` limits the backlog to what is in flight, plus what the server accepts in `max_writer_queue_delay` (1 s). The limit starts once commits have had to wait in the client
at every response for two intervals of a second, in both of which the backlog has grown. It ends when nothing waits, or at any failure but `throttled`.
A submission after `wait_for_capacity` is accepted even if the limit has fallen since, because imports rely on that.

| Rejected | Reason |
|---|---|
| Refuse only after the server's `throttled`. | A server usually delays a writer through its credit, and refuses nothing. |
| Refuse once the oldest commit is 1 s old. | That refuses during each failover, and alternates between refusing everything and nothing. |
| Limit the whole backlog to 2 s of the acknowledged rate. | With a latency above 2 s, the limit lowers the rate, and the rate the limit. |

**Cost.** A program that submits faster than the server accepts for over 2 s must handle `throttled` below 256 MiB, or set the option to `None`. Python's `submit_commit` waits instead, for as long as commits are acknowledged: a tester, a model, found that its timeout had counted the whole wait.
What is submitted in the first 2 s of an excess is still accepted, up to 256 MiB, and waits for its turn (`the_first_commits_of_an_excess_do_not_wait_for_seconds` is expected to fail). The load generator sets `None`, since it is open loop.

**Why the first 2 s stay.** `submit` must decide at once. The first 2 s of an excess are exactly a burst whose end is not known yet, and the manual promises that such a burst is accepted whole.
So a writer that bounds the wait of one refuses the other. A shorter interval would pass that test, whose excess is threefold, but not one with a larger excess, and would refuse bursts that are accepted today.

**Tests.** In `overload.rs`: `excess_commits_are_refused_before_they_wait_for_seconds`, `a_writer_that_outruns_its_server_refuses_only_the_excess`, `a_writer_refuses_nothing_after_a_burst_or_a_stall_or_with_a_slow_store`,
`a_submission_after_wait_for_capacity_succeeds_although_the_limit_has_fallen`.
