# The test of a repeated lock request failed on a saturated host

Seen once in the checks of release 0.4.0.

**Cause.** `a_lock_request_that_is_repeated_after_a_history_change_keeps_its_grant` opens 1,600 epochs while a request waits. If that takes over 60 s, the request's wait has ended. Its resend is refused at once,
the reply updates the history, and nothing is repeated. With a sleep of 61 s, the test saw only `unlock`. The product was right.

**Fix.** The proxy drops the request until the reservation is free, so the resend is granted however long it has waited. The test passes with that sleep, and fails if a superseded grant is released.
