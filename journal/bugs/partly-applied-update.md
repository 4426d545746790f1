# An HTTP update was applied in part

- **Found by** the tester of the leads, a model.
- **Symptom:** a `PATCH` renamed the database, failed with 503 on the retention, and its retry got 404.
- **Cause:** the rename came first.
- **Fix:** the rename comes last. That alone would apply the other fields although the new name is in use, so a dry run checks the rename first.
- **What that broke:** the tester of the fixes, a model, found three faults. The dry run missed the refusal below format level 2, so a refused update erased history.
  So could a name that was taken after the dry run. And overlapping attempts set the flags by a name that the other had changed. The dry run now checks the level, and
  the flags are set by id.
- **What failed next:** a refusal restored the previous retention and flags. Another tester, a model, showed that this reverted a concurrent update that had been
  acknowledged. A conditional undo is no better, because both calls may write the same values. Nothing is undone now: the limits and a null retention precede the
  rename, and the flags and a finite retention follow it. The tests are in `http_updates.rs`.
- **Remains:** after a failure between the rename and those fields, a retry by the previous name alone gets 404. One with `request_id` or `id` succeeds.
- **Cost:** one more catalog transaction, and an optional field in `update_database`.
- **Test:** `an_http_update_renames_only_once_its_other_fields_are_applied`.
