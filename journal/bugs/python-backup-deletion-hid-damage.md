# Python's backup deletion hid a damaged backup

- **Found by** the tester of the operator's tools, a model.
- **Symptom:** `delete_old_backups` raised nothing although the newest backup had lost its index, and no object was freed. The command exits with 1.
- **Cause:** both deletions dropped `damaged_ids`.
- **Fix:** they raise `DataCorruptError`, unless `check` is false.
- **Test:** `test_deletion_reports_a_remaining_backup_that_is_damaged`.
