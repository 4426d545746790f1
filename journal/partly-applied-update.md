# An HTTP update was applied in part

- **Found by** the tester of the leads, a model.
- **Symptom:** a `PATCH` renamed the database, failed with 503 on the retention, and its retry got 404.
- **Cause:** the rename came first.
- **Fix:** the rename comes last. That alone would apply the other fields although the new name is in use, so a dry run checks the rename first.
- **What that broke:** the tester of the fixes, a model, found three faults. The dry run missed the refusal below format level 2, so a refused update erased history.
  So could a name that was taken after the dry run. And overlapping attempts set the flags by a name that the other had changed. The dry run now checks the level, and
  the flags are set by id. A version hold covers the time from the change of the retention to the rename, and a refusal restores the retention and the flags. The
  limits stay, because the API shows only those in force. The tests are in `http_updates.rs`.
- **Cost:** one more catalog transaction, and an optional field in `update_database`.
- **Test:** `an_http_update_renames_only_once_its_other_fields_are_applied`.
