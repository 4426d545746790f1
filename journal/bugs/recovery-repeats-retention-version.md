# A recovery lowered a retention version

- **Found by** a model, from reading. Tests confirmed it.
- **Symptom:** `retention_version` went from 1 to 0 when a restored database was rebuilt without a copy. That of the defaults fell when the catalog's backup lacked
  their last change. A retried call from before the recovery could then shorten a later retention.
- **Cause:** the version was lost with its object. For other databases the next attach hid that, because it derives a version from the generation.
- **Fix:** a recovery that may have lost the version derives one from the time: 2^20 for each second, which stays below 2^53.
- **Format level 2** stores no version, and derives it from the generation or term. The tester of this fix showed that a recovery repeated those too, since an attachment without a commit
  leaves no object. The recovery now skips 10,000 of them (`a_recovery_at_format_level_2_repeats_no_retention_version`). [A second such loss](second-recovery-repeats-retention-version.md) needed more.
- **Not fixable:** request ids and idempotency keys are random and only in the catalog, so they are lost with the records that held them. The recovery keeps those of all
  remaining records, and `docs/recovery.md` states the limit.
- **Tests:** `a_restored_manifest_that_is_rebuilt_without_a_copy_repeats_no_retention_version` and `a_catalog_that_lacks_a_default_retention_does_not_repeat_its_version`.
