# A restored database expired the version before a streamed commit early

- **Found by** a tester of earlier fixes, a model.
- **Symptom:** with a retention of 15 s and an outage of 7 s during the commit, the restored database expired the previous version after 8 s.
- **Cause:** the restore renamed the provisional layer to an ordinary one, so the retention trusted a durability delay that was never recorded.
- **Fix:** the new name stays provisional, so the server rewrites the layer and records the delay. Raising the delay in the restore was rejected, because overlapping
  restores must write equal layer lists.
- **Cost:** that one rewrite, which the original would have had too.
- **Test:** `a_restored_streamed_commit_does_not_expire_versions_by_a_delay_that_was_never_recorded`.
