# The audit reported deleted databases as corrupt

- **Found by** the operator tester, the storage engine tester and the history tester, each, a model.
- **Symptom:** an ERROR with `data_corrupt` every 30 s for each database in its grace period.
- **Cause:** the audit did not count the deleted databases as known.
- **Fix:** it does.
- **Cost:** none; it saves one manifest read per deleted database and audit.
- **Test:** `the_audit_does_not_suspect_a_database_in_its_grace_period`.
