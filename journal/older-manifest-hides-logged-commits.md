# An older manifest hid the logged commits of a later owner

- **Found by** the tester of the operator's tools, a model.
- **Symptom:** with the manifest from before a move, the database served an earlier durable LSN without an error.
- **Cause:** an attach reads only the log that the manifest names, and nothing else in the store showed the later generation.
- **Fix:** an attach stores a copy of the manifest in the background, and no log entry of the generation is acknowledged before that.
- **Rejected:** a copy beside the CAS, because its key must prove that the CAS has succeeded. A copy inside the attach was built, and raised the first read of
  a cold database from two store round trips to three.
  Leaving the copy to the next maintenance check was built too. A fix tester, a model, showed that commits to log servers then stopped in a store outage that
  began up to 1 s after the attach. The attach now starts the PUT.
- **Cost:** one more PUT and a later DELETE per attach. A commit right after an attach waits for that PUT, also with log servers, and also in a store outage
  that begins before it.
- **Test:** `a_manifest_from_before_a_move_is_refused_and_rebuilt_with_the_logged_commits`, and
  `an_idle_database_has_the_copy_that_commits_wait_for_right_after_its_move`.
