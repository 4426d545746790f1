# A restore through a copy of the bucket published an empty database

- **Found by** the tester of the operator's tools, a model.
- **Symptom:** with `s3_endpoints` of a replica, `backup restore` exited with 0, and the published database had no commit.
- **Cause:** the check of the bucket only read a marker, which every copy has. The command replaced and read the manifest in the copy.
- **Fix:** the publication has the condition `if_restored`, which the controller checks in its own store.
- **Rejected:** asking the owner for its status, which would attach every restored database.
- **Cost:** One GET per restored database.
- **Test:** `a_restore_through_a_copy_of_the_bucket_publishes_nothing`.
