# The first write through a VFS shim crashed the process

- **Found by** a rerun of the earlier testers' scripts. No release had it.
- **Symptom:** `SIGSEGV` with APSW's pass-through VFS.
- **Cause:** the [detector of deletions](sqlite-deletion-above-size-limit.md) found the database of a journal with `sqlite3_database_file_object`, which reads the memory before SQLite's own pointer. APSW passes a copy of the name.
- **Fix:** a transaction under a size limit registers its file's unique path, and the journal looks its name up. The other routines that need SQLite's pointer get only the name of a database, as in SQLite's `unix` VFS.
- **Test:** `test_a_shim_that_copies_the_name_of_a_journal_deletes_above_the_size_limit`.
