# The object server acknowledged a delete that was not durable

- **Found by** the tester of outside services, a model.
- **Symptom:** after one failed `fdatasync`, the repeated DELETE got status 204, and after a restart the key existed with 0 bytes.
- **Cause:** the inventory slot was freed before the sync, so the retry wrote nothing, and Linux does not write a failed page again. Only one of several
  concurrent syncs would also have got the error.
- **Fix:** a slot stays on a list until a sync has succeeded, and each sync writes the listed slots. Syncs of the inventory run one at a time. A start writes
  all empty slots again.
- **Rejected:** disabling writes until a restart, which one error on a full disk would turn into an outage.
- **Cost:** concurrent deletes share their syncs.
- **Tests:** `repeated_delete_is_durable_after_a_failed_sync`.
