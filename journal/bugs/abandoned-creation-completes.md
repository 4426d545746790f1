# An abandoned branch or undelete completed later

- **Found by** the controller tester, a model.
- **Symptom:** an attempt failed and stored the tombstone of the new id, and the controller crashed. The next attempt reported success and bound the name to the
  tombstone. An undelete also purged the deleted database, the only copy.
- **Cause:** a conflict of `create_manifest` counted as success, whatever had won.
- **Fix:** `create_derived_manifest` fails if it finds a tombstone, and the controller abandons the creation with a retryable error. A 0.2.0 server still
  reports success, so the controller then reads the manifest itself. Reading it after every branch would be simpler, but adds a sixth round trip.
- **Cost:** one more read per branch on a 0.2.0 server.
- **Test:** `a_creation_that_an_earlier_attempt_has_abandoned_is_not_completed`. No test covers the path for 0.2.0 servers.
