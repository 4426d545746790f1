# A backup or restore succeeded without its layers

- **Found by** the tester of the operator's tools, a model.
- **Symptom:** the endpoint led to an older copy of the store for 1 s. `backup restore` published a database that gave `data_corrupt`, and `backup create`
  finished a backup without layers.
- **Cause:** a command keeps no sentinel, and nothing checked the uploads afterwards.
- **Fix:** after its uploads, the command reads an object that an older copy lacks, the manifest of the import or the record of the backup, and then lists the
  uploads. A missing one fails the call, and a repetition uploads it again.
- **Rejected:** a listing alone, which can reach the same copy as the uploads.
- **Cost:** One read and one listing per restored database and per backup.
- **Test:** `a_restore_whose_uploads_reach_another_store_publishes_nothing`, `a_backup_whose_uploads_reach_another_store_is_not_finished`.
