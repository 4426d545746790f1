# A crash forgot the excess over a rate limit

- **Found by** the tester of tokens, a model. It was what [the fix for moves](limits-were-multiplied-and-forgotten.md) had left.
- **Symptom:** a request that had used up minutes of a limit delayed nothing after a failover.
- **Cause:** only a release stored the debts, and the next attach removed them.
- **Fix:** the check of each second stores them once the wait differs by over 3 s from the stored one, in either direction, so a raised limit is not undone either. An attach keeps them, for a second crash.
- **Rejected:** storing a debt before the response would add a store write to reads, and stop them in an outage. A crash within about a second of the request therefore still forgets it.
- **Cost:** at most one manifest write per 3 s of excess. Requests within the burst cause none.
- **Tests:** `the_excess_over_both_rates_survives_crashes`, `a_crash_does_not_restore_an_excess_that_a_higher_limit_has_paid_for`.
