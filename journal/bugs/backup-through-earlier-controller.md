# A backup through an earlier controller accepted another cluster's bucket

- **Found by** a tester of earlier fixes, a model.
- **Symptom:** with an empty 0.2.0 cluster and the bucket of another, `backup create` stored a `complete` backup of no database, and `--keep 1` deleted the real one.
- **Cause:** the bucket was checked by the controller's process marker, which earlier releases do not name, and otherwise only per database.
- **Fix:** without that marker, the bucket must have the log header of one of the controller's servers.
- **Cost:** one GET. A cluster of an earlier release without any server is refused.
- **Test:** `the_bucket_of_an_earlier_controller_must_have_the_log_of_one_of_its_servers`.
