# A recovery undid acknowledged settings

- **Found by** the testers of the operator's tools, which are models, from reading.
- **Symptom:** after the loss of the catalog's head, a database lacked its deletion protection, and the outcome was `repaired`. After the loss of a manifest and its
  newest copy, it had an earlier limit. By the same path it got an earlier, shorter retention.
- **Cause:** the reply to a change waited neither for the catalog's backup nor for the deletion of the older manifest copies. A recovery cannot tell that the newest
  remaining copy is outdated.
- **Fix:** the reply to a change that only the catalog has waits until the backup has that head. After 1 s it stores that head's version under `catalog-lag/`
  instead, and a recovery from an earlier backup reports a possible loss and protects every database. A page server deletes the older copies before it replies, and
  overwrites them with empty objects if the store does not delete them within 1 s.
- **Tried:** waiting for the backup alone. With a store that refused only those uploads, a change of the protection timed out.
- **Rejected, from reading:** protecting every database whenever the head is lost, which covers no other setting; and waiting inside the catalog's commit, which would
  stop failovers while the backup fails.
- **Cost:** one more sequential PUT per protection, pin, drain, default, pause and revocation, which take 1 s longer while the backup cannot be written. One more sequential
  DELETE per change of a retention, limit, hold or `oldest_lsn`, and per revocation.
- **Tests:** the module `damage::settings` in the controller's `cluster` tests.
