# An HTTP update was refused after its retention had erased history

- **Found by** a tester of the 0.3.0 fixes, a model.
- **Symptom:** the owner crashed during a `PATCH` with a name and a retention, and another caller took the name. The `PATCH` got `already_exists`, with the retention applied.
- **Cause:** the reservation of the name ended with the failed attempt, before the HTTP handler's own retry.
- **Fix:** [the reservation outlasts a failed attempt](partly-applied-http-update.md), which also lists the cost and what remains.
- **Tests:** `an_update_keeps_its_new_name_across_a_crash_of_the_owner` and `an_update_keeps_its_new_name_across_a_crash_of_the_leader`.
