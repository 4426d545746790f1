# The log entries of a database that an older copy lacks stayed forever

- **Found by** the tester of related bugs, a model.
- **Symptom:** a database was created and purged after the copy. The seal wrote its commits into the restored bucket, the log was never trimmed, and every recovery ended with `not_recovered`.
- **Cause:** no manifest covered the stream, and the recovery refused a tombstone.
- **Fix:** a database with log entries, no object and no record in a complete catalog gets a tombstone. Its logs are copied to `replaced/` first, and it is reported.
- **Test:** `the_entries_of_a_database_that_is_newer_than_the_copy_leave_the_log`.
