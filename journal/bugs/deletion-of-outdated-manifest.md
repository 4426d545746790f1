# A deletion and an undelete hid an outdated manifest

- **Found by** the tester of the operator tools, a model.
- **Symptom:** a database that gave `data_corrupt` because its manifest had gone back was deleted and undeleted. Its durable LSN fell from 16 to 1, and the
  later layers were purged.
- **Cause:** only an attach compares a manifest with its copies and layers. A released manifest became a tombstone without one.
- **Fix:** a recoverable deletion has the database attached and released, unless the same attempt has just released it. That reuses the whole check. A tombstone
  that 0.2.0 has made from an outdated manifest is not detected.
- **Cost:** the deletion of a detached database takes an attach and a release more.
- **Test:** `a_recoverable_deletion_waits_for_the_current_manifest`.
