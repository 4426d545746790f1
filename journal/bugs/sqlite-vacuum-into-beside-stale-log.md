# VACUUM INTO beside a leftover log gave a backup with old rows

Found by the tester of the connectors, a model.

**Symptom.** A job removed `backup.db`, but not the `-wal` or hot `-journal` of a killed program. SQLite later applied that log to the new backup.

**Cause.** The output file is opened through this VFS, which reports no journal, so SQLite did not delete it.

**Fix.** The statement is refused and names the log, as `db export` does. Deleting it could destroy the last commits of a file that was only moved.

**Test.** `attachments::vacuum_into_is_refused_beside_the_log_of_an_earlier_file`.
