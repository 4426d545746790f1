# A purge reported that no data remained

- **Found by** the controller tester and the client tester, each, a model.
- **Symptom:** "Deleted permanently", although a branch had the data, or although the database still existed under another name.
- **Cause:** the controller discarded an error or a 5 s timeout of the search for branches. The client turned `database_not_found` after any failed attempt into
  an empty success.
- **Fix:** an error of the search fails the call, and says that the purge has taken effect. After `database_not_found` the client asks again with `is_retry`,
  and the controller answers from the tombstone. Answering every purge of a purged id would need no flag, but a repeated delete is documented to get
  `database_not_found`.
- **Cost:** a chain of branches that takes longer to read than the request timeout makes the call fail. So does a lost response with a 0.2.0 controller.
- **Test:** `a_purge_names_an_indirect_branch_or_fails`, `a_deletion_whose_response_is_lost_has_its_real_result`, `a_retried_purge_of_a_renamed_database_fails`.
