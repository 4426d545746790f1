# An incremental backup was complete although a file that it reused was damaged

Found by a review of the documented limits, by a model.

**Symptom.** The backup reported no failure, and its restore gave `data_corrupt`. The cluster still had the intact file.

**Cause.** It compared only the size of a reused file with the manifest.

**Fix.** It reads and verifies each file of an earlier backup, and copies it from the cluster if that fails. An ETag would not show damage on the store's disk. The files that an interrupted attempt of the same backup has uploaded are not read again.

**Cost.** An incremental backup downloads the whole backup from the backup bucket, again after each interruption (not timed). Its uploads and its reads of the cluster's bucket are unchanged.

**Test.** `backups::restore::an_incremental_backup_replaces_a_damaged_file_of_its_base`.
