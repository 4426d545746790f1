# An older manifest hid the logged commits of a later owner

- **Found by** the tester of the operator's tools, a model.
- **Symptom:** with the manifest from before a move, the database served an earlier durable LSN without an error.
- **Cause:** an attach reads only the log that the manifest names, and nothing else in the store showed the later generation.
- **Fix:** an attach stores a copy of the manifest in the background, and no log entry of the generation is acknowledged before that.
- **Rejected:** a copy beside the CAS, because its key must prove that the CAS has succeeded. A copy inside the attach was built, and raised the first read of
  a cold database from two store round trips to three.
  Leaving the copy to the next maintenance check was built too. A fix tester, a model, showed that commits to log servers then stopped in a store outage that
  began up to 1 s after the attach. The attach now starts the PUT.
  That left an outage that began within that PUT. With log servers the copy is therefore part of the attach again: a move has not finished, and the server answers no
  request, until commits can do without the store. If the PUT fails, the attach is repeated, as after a CAS without a response.
  Acknowledging commits once the copy has failed would bring this bug back for an owner that ends in that outage.
- **Cost:** one more PUT and a later DELETE per attach. With log servers, each attach takes one more store round trip, so the first read of a cold database takes three.
  Without them, only a commit right after an attach waits for that PUT.
- **Test:** `a_manifest_from_before_a_move_is_refused_and_rebuilt_with_the_logged_commits`,
  `an_idle_database_has_the_copy_that_commits_wait_for_right_after_its_move`, and `log_servers_accept_commits_in_a_store_outage_right_after_an_attach`.
