# A backup through an older copy of the store reports damage

- **Found by** the recorded load on MinIO, just before release 0.5.0.
- **Symptom:** while the store was replaced by an older copy, a backup ended as `partial`. Most of its failures were retryable, but that of a database newer than the copy was `data_corrupt`: "manifest does not exist". Nothing was lost.
- **Cause:** the backup reads manifests from the bucket itself, and takes a missing one for lost. It suspects a copy only if the manifest exists and is too old.
- **Fix:** before it reports a missing or corrupt manifest or layer list, or a missing layer, the backup asks the owner with the new request `verify_objects`. A server notices an older copy, so it either finds the object, confirms the damage, or has an outage. Only a confirmation keeps `data_corrupt`.
- **Rejected:** taking a manifest for lost only if other objects of its database exist. That misses a layer on a second endpoint, and calls the loss of a whole database retryable. `evict` has the same check, but empties the cache.
- **Cost:** one request for each such failure. A server of release 0.5.0 lacks the request, so real damage is retryable too until it is upgraded; the message names the object. The first version kept `data_corrupt` there, and a tester reproduced the false report on real processes.
- **Tests:** `a_backup_through_an_older_copy_of_the_bucket_reports_no_damage`, which was an expected failure, and `a_missing_object_is_damage_only_if_the_store_of_the_owner_lacks_it`.
