# An HTTP update was refused after its retention had erased history

- **Found by** a tester of the 0.3.0 fixes, a model.
- **Symptom:** the owner crashed during a `PATCH` with a name and a retention, and another caller took the name. The `PATCH` got `already_exists`, with the retention applied.
- **Cause:** the reservation of the name ended with the failed attempt, before the HTTP handler's own retry.
- **Fix:** [the reservation outlasts a failed attempt](partly-applied-http-update.md), which also lists the cost and what remains.
- **Before the finalization** the reservation was not stored, so a new leader let another caller take the name. At format level 2 it is now stored as the abandoned creation of a database with id 0, which
  release 0.2.0 reads and ignores. Level 1 has no renames.
- **Concurrent updates** with `request_id` refused each other's reservation and were retried with backoff; a tester saw one take over 8 s. They now wait in the order of their arrival.
- **Tests:** `an_update_keeps_its_new_name_across_a_crash_of_the_owner`, `an_update_keeps_its_new_name_across_a_crash_of_the_leader`, its variant `_before_the_finalization`, and
  `concurrent_updates_with_request_ids_wait_only_for_each_other`.
