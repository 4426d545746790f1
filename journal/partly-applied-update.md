# An HTTP update was applied in part

- **Found by** the tester of the leads, a model.
- **Symptom:** a `PATCH` renamed the database, failed with 503 on the retention, and its retry got 404.
- **Cause:** the rename came first.
- **Fix:** the rename comes last. That alone would apply the other fields although the new name is in use, so a dry run checks the rename first.
- **Cost:** one more catalog transaction, and an optional field in `update_database`.
- **Test:** `an_http_update_renames_only_once_its_other_fields_are_applied`.
