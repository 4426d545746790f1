# A copy of a volume used the WAL archive and the replication slots of its original

- **Found by** the review of the manual's caveats, a model. The guide told users to add two options.
- **Symptom:** a branch or a past version continues the original's timeline, so it archived different segments under the original's names. Its subscriptions connected to the original's slots, and would confirm rows that the original never got.
- **Cause:** a copy has the configuration and the catalog of its original.
- **Fix:** a copy's first start appends settings to `postgresql.auto.conf`, and logs a warning. PostgreSQL reads that file last, also if the others are in `/etc`. Three of them concern a copy of a standby, which would clean up the archive,
  and advance the slot of its original. A link with that name becomes a file that includes its target.
- **Rejected:** options in `run-postgres` cover only that script, and it cannot recognize a copy. A refused start leaves no way to change a past version. A new timeline would protect the archive, but no slot.
- **Cost:** a branch, import or restored backup that replaces its original archives nothing until its operator removes the lines. That is the safe side: its WAL has diverged from the archive.
- **Left:** what the database's own code does, such as a job that writes through a foreign table, and the replication of MariaDB.
- **Tests:** `copy_uses_neither_the_wal_archive_nor_the_replication_slot_of_its_original`, `settings_of_a_copy_are_overridden_once_whatever_its_configuration_file_is`.
- **Follow-up, found by the tester of this fix, a model:** an option of the command, as containers use, overrides that file, and the branch archived again. From PostgreSQL 15 on, the file also names a missing `archive_library`, which replaces
  `archive_command`. Such a copy logs the archiver's failures and keeps its WAL. Test: `copy_archives_nothing_although_the_options_of_its_command_turn_archiving_on`.
  The guide had suggested `ALTER SYSTEM RESET`, which also removes the original's own value. `DROP SUBSCRIPTION` has [its own fix](volume-copy-dropped-the-slot-of-its-original.md).
