# A database that was intact in an older copy could not be recovered

- **Found by** the tester of the operator's tools, a model.
- **Symptom:** after a return to an older copy, a database gave `data_corrupt` permanently, or a recovery dropped the commits that the copy had.
- **Cause:** the seal appended the log servers' later segments, which left a gap wherever a commit had been flushed or streamed since. The log counted as intact, so the recovery blamed
  the manifest, and then preferred the last group of generations to the copy's own log.
- **Fix:** the recovery cuts an intact log at the gap, with a new final checkpoint that keeps all other streams. It keeps the complete flushes that the manifest does not list yet.
- **Same kind:** a writer epoch that starts above the last commit is a gap too. An attach accepted it, and would have told the former writer a final LSN that the database lacks.
  The simulation found that a copy can also end within the creation of a database that has log entries.
- **Tests:** `an_intact_log_is_cut_at_a_gap_and_keeps_the_commits_of_other_databases`, `an_unlisted_flush_is_kept_if_the_log_has_a_gap_after_it`, and seed 541 of the profile `recovery`.
