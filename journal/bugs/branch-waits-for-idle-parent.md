# A branch waited 10 minutes for its parent

- **Found by** the controller tester, a model.
- **Symptom:** after a failure of most servers, a branch of an idle database did not finish.
- **Cause:** it requested the recovery of its parent once, and only if the server was down already.
- **Fix:** twice a second, the controller requests the recovery of every parent of a pending branch whose server is down.
- **Cost:** none.
- **Test:** `a_branch_has_its_idle_parent_recovered_after_a_failure_of_most_servers`.
