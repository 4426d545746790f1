# A second recovery at format level 2 repeated a retention version

- **Found by** the tester of [the first fix](recovery-repeats-retention-version.md), a model.
- **Symptom:** after two losses of a manifest or the catalog, with all copies and no commit between, `retention_version` had the same value twice. A retried call could shorten a later retention.
- **Cause:** both recoveries found the same remaining objects, and skipped to the same generation or term.
- **Fix:** a recovery stores that number under `skipped-scopes/` before it uses it, and the next one skips from there. The skips of a generation shrink, so that it never reaches the one that marks a restore.
- **Rejected:** a generation from the time does not fit below the one that marks a restore.
- **Cost:** one listing and one small object per rebuilt manifest or catalog, below level 3.
- **Test:** `a_second_recovery_at_format_level_2_repeats_no_retention_version`.
