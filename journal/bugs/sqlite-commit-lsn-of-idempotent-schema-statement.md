# The commit LSN omitted a schema statement that had nothing to do

Found by a tester of the SQLite fixes, a model.

**Symptom.** After a `CREATE TABLE IF NOT EXISTS` whose table another process had created, the commit LSN was 0, and a replica with that `min_lsn` could lack the table. `DROP ... IF EXISTS` did the same.

**Cause.** Such a statement takes no write lock. If its transaction has read before, it causes no call of the VFS at all.

**Fix.** Its result depends only on the schema, whose hash the VFS has. A version with a new schema raises the commit LSN if a `CREATE` or `DROP` starts the transaction, if the transaction is explicit,
or if such a statement has run and is still prepared when the LSN is requested. The last covers one that ran beside an unfinished query, with a driver that caches statements.

Raising it at every read was rejected, since a connection that only queries is documented to have 0.

**Cost.** An explicit transaction that only reads can raise the commit LSN: the first of a writable connection, one after a schema change, and in an encrypted database one after any commit.

**Test.** `replicas::the_commit_lsn_covers_a_schema_statement_that_has_nothing_to_do`.
