# An import accepted an SQLite file with an open write transaction

Found by the tester of the clients, a model.

## Symptom

A file on which a connection had run `BEGIN IMMEDIATE` was imported, although the manual says that it is refused. The import's shared lock then made
that commit fail.

## Cause

The import tested only SQLite's shared range, which a writer locks only once it writes to the file.

## Fix

After taking its shared lock, the import also tests the pending and reserved bytes. The tester of the backup and catalog fixes, a model, found that this
missed WAL mode, so it now tests the write lock in the `-shm` file too.

## Cost

None.

## Test

`sqlite_file_with_a_pending_wal_or_journal_is_refused` in `crates/cli/tests/process/transfer.rs`.
