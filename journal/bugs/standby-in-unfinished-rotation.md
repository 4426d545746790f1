# A standby with only the old token took over in an unfinished rotation

- **Found by** the fixer of [a missed rotation](standby-with-removed-token.md), a model.
- **Symptom:** the new leader refused the token of the servers and the clients.
- **Cause:** the standby checked only that a server accepts its token, and the servers still accepted the old one.
- **Fix:** it also asks the server for the id of the token that the server presents, and counts an unknown one as a refusal. A server of an earlier release cannot answer, and counts as before.
- **Rejected:** counting refused connections would let anyone without a token prevent a takeover.
- **Cost:** one more round trip before a takeover, of at most 250 ms.
- **Tests:** `a_standby_without_the_first_token_of_an_unfinished_rotation_does_not_take_over` and `a_standby_that_is_one_step_from_the_servers_in_a_rotation_takes_over_at_once`.
