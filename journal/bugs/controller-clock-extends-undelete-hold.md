# A controller's wrong clock extended the hold of an undelete

- **Found by** the tester who records clients' requests, a model.
- **Symptom:** with the controller's clock 10 minutes ahead, `db compact` succeeded 70 s after an undelete with a retention of 1 s, but expired data stayed readable.
- **Cause:** the controller starts that hold by the later of its two clocks. The [earlier fix](controller-clock-suspends-expiry.md) bounded only the other reserved hold.
- **Fix:** the first attach, which has three clocks, lets the hold start no later than its own time. That is after the undelete, so a right hold is never shortened.
- **Rejected:** doing so at every attach, where each server with too few clocks would be another chance to shorten it.
- **Test:** `a_clock_that_is_ahead_does_not_extend_the_hold_of_an_undelete`.
