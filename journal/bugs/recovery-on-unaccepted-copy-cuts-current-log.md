# A recovery on a copy that nobody had accepted cut the current log bucket

- **Found by** the tester of the recovery's fixes, a model, before any release had the cut.
- **Symptom:** a wrong endpoint led to an older main bucket, and `cluster recover` ran there. Once the current bucket was back, its databases had silently lost their unflushed commits.
- **Cause:** the cut changed the shared log bucket, while its copy and its report stayed in the older bucket.
- **Fix:** a cut that no damage explains needs `--accept-store`, unless the catalog lists the log as ended. Such a catalog has run since the log's last entry, so its store has been accepted.
- **Rejected:** refusing while the store has a veto. No node need have started on the copy, and a veto is also the normal result of a lost log.
- **Test:** `a_copy_that_nobody_has_accepted_does_not_cost_the_current_store_a_commit`.
