# A salvage on a copy that nobody had accepted dropped commits of the current store

- **Found by** the tester of upgrades, a model.
- **Symptom:** `cluster recover` ran on an older main bucket, beside the current log bucket with one damaged or partly erased log. Once the current bucket was back, a database without any damage had silently lost its commits.
- **Cause:** only the cut of an intact log needed `--accept-store`. A salvage dropped the entries of a database that the copy lacked, and took any damage of the log for the cause of a gap.
- **Fix:** both need `--accept-store`, unless the catalog lists the log as ended. Damage explains a gap only if it lies before the entry that follows the gap: in an object's index, or in a run of that database.
  A lost header alone explains no gap before a stored entry, which a second tester, a model, found missing.
- **Remained:** if such damage exists, the log alone cannot tell an older manifest from the loss of the commits that the current one has flushed. [A later fix](lost-segment-hides-older-main-bucket.md) compares their times.
- **Tests:** `a_salvage_on_a_copy_that_nobody_has_accepted_does_not_cost_the_current_store_a_commit`, `a_lost_log_header_does_not_explain_the_gap_of_an_older_manifest`.
