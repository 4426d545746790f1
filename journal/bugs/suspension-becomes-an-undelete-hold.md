# A change of the retention turned a suspension of 10 s into a long hold

- **Found by** the simulation's search for erased markers, in 2 of 120 seeds.
- **Symptom:** `db compact` succeeded and erased nothing, although the retention of 1 s had passed.
- **Cause:** a move stores the rest of the 10 s after a crash as a hold, which shared its id with the hold of an undelete. A change of the retention gives that one at least 60 s, and as much as the new retention.
- **Fix:** the suspension has an id of its own. Release 0.4.0 takes it for a client's hold, which ends at the same time.
- **Test:** `a_change_of_the_retention_does_not_prolong_the_period_for_resending_a_hold`.
