# A purge did not name a branch that was restored after its parent

- **Found by** the tester of the operator's tools, a model.
- **Symptom:** `orders` was restored alone, and then the whole backup. Its purge reported no remaining branch, although `orders-test` had its pages.
- **Cause:** a purge finds restored branches through their common origin, which the earlier database does not have.
- **Fix:** the later restore adds its branches to the `branch_ids` of such an ancestor, through its owner and before their publication.
- **Rejected:** replacing the ancestor's manifest from the command, which needs a detach and loses against a busy database.
- **Cost:** That ancestor must be available.
- **Remains:** a branch that is restored with `--database` is an independent copy, which no purge names until the whole backup is restored.
- **Test:** `a_purge_names_the_branches_that_another_call_has_restored`.
