# A backup through an older copy of the store reports damage

- **Found by** the recorded load on MinIO, just before release 0.5.0.
- **Symptom:** while the store was replaced by an older copy, a backup ended as `partial`. Most of its failures were retryable, but that of a database newer than the copy was `data_corrupt`: "manifest does not exist". Nothing was lost.
- **Cause:** the backup reads manifests from the bucket itself, and takes a missing one for lost. It suspects a copy only if the manifest exists and is too old.
- **Open.** No fix was tried, for lack of time. The backup could ask the database's server whether it finds the manifest.
- **Test:** the expected failure `a_backup_through_an_older_copy_of_the_bucket_reports_no_damage`.
