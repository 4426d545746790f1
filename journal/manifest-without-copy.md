# New and upgraded databases had no manifest copy

- **Found by** the tester of the known issues, a model.
- **Symptom:** the lost manifest of a new branch, an undeleted database or a large database of 0.1.0 could not be rebuilt.
- **Cause:** the first copy was stored only after an attach of a branch, or before a deletion of objects.
- **Fix:** a creation and an attach store one, and at format level 1 so does each flush, in the background. A database of 0.1.0 that no later release has
  attached still has none.
- **Cost:** one more sequential PUT per creation.
- **Test:** `the_manifest_of_a_new_branch_or_undeleted_database_is_rebuilt` and `a_flush_of_several_files_is_rebuilt_before_the_finalization`.
