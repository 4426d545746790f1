# A damaged database kept other databases' purged commits in a sealed log

- **Found by** a tester who reviewed the erasure fixes, a model.
- **Symptom:** after a crash and damage to one manifest, the page of another, purged database was still in a segment 100 s after the purge.
- **Cause:** a sealed log was trimmed as a whole, once every database in it was covered.
- **Fix:** if only databases that fail with `data_corrupt` remain after 45 s, the controller copies their entries into a final checkpoint, and deletes the other objects.
- **Rejected:** a deadline alone, because the copy would restart a long replay of a healthy database.
- **Cost:** one copy of the damaged databases' entries, and a listing every 45 s until they are repaired.
- **Remains:** if one of those entries is itself corrupt, the log stays whole, so that restoring the object repairs it. The controller logs a warning.
  `partial_trim_erases_covered_databases_beside_a_corrupt_entry` is an expected failure.
- **Tests:** `partial_trim_keeps_exactly_the_uncovered_databases`, `damaged_database_delays_no_erasure_of_others_from_a_sealed_log`.
