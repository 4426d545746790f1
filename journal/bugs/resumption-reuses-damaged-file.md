# A resumed backup or restore reused a damaged file

- **Found by** a tester of the backup fixes, a model. The fixer, a model, found the same in the restore.
- **Symptom:** a file of the interrupted attempt was damaged. The resumed command succeeded, and its result gave `data_corrupt`.
- **Cause:** both compared only the size. The [earlier fix](backup-reuses-damaged-file.md) covered only the files of other backups.
- **Fix:** both read and verify each file that they would reuse, and copy it again if that fails. A restore does not read the layers of a manifest that is already stored.
- **Cost:** a resumed command downloads what the interrupted one has uploaded (not timed).
- **Tests:** `a_resumed_backup_reuses_only_intact_layers` and `a_resumed_restore_reuses_only_intact_layers`.
