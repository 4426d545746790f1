# An old log server directory was not detected after a start on an empty one

- **Found by** the log tester, a model.
- **Symptom:** the seal succeeded on the old copy, and the durable LSN fell from 528 to 478 without an error.
- **Cause:** the store and the controller kept one state version per log server id, which the process on the empty directory replaced.
- **Fix:** before a record of another disk is replaced, it is copied to `log-servers/<id>~<disk id>`, together with what the controller last heard. A start
  reads that key too. The version of a disk never decreases.
- **Cost:** one GET per start, and one small object per replaced disk. The record's format is unchanged.
- **Tests:** `old_copy_is_reported_after_starts_on_empty_disks`.
