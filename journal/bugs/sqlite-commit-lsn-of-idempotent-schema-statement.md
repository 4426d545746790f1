# The commit LSN omitted a schema statement that had nothing to do

Found by a tester of the SQLite fixes, a model.

**Symptom.** After a `CREATE TABLE IF NOT EXISTS` whose table another process had created, the commit LSN was 0, and a replica with that `min_lsn` could lack the table. `DROP ... IF EXISTS` did the same.

**Cause.** Such a statement takes no write lock. If its transaction has read before, it causes no call of the VFS at all.

**Fix.** Its result depends only on the schema, whose hash the VFS has. A version with a new schema raises the commit LSN if a `CREATE` or `DROP` starts the transaction, if the transaction is explicit,
or if such a statement has run and is still prepared when the LSN is requested. The last covers one that ran beside an unfinished query, with a driver that caches statements.

Raising it at every read was rejected, since a connection that only queries is documented to have 0.

**Cost.** An explicit transaction that only reads can raise the commit LSN: the first of a writable connection, one after a schema change, and in an encrypted database one after any commit.

**Test.** `replicas::the_commit_lsn_covers_a_schema_statement_that_has_nothing_to_do`.

## A finalized statement beside an unfinished query

That case stayed open at first. A recording VFS shim and callbacks, with SQLite 3.54, showed what can see the eight kinds of such statements (`CREATE` and `DROP` of a table, view, index and trigger):

| Observer | Kinds that it sees |
|---|---|
| The VFS | None. So no VFS can give this connection an LSN, and 0 to one that has only queried. |
| An authorizer | 2 |
| A trace callback | All |

**Fix.** During a read transaction whose schema the commit LSN does not cover, a writable connection without a trace callback gets one (`schema_statements.rs`).
The extension finds out whether there is one [from the fields of the connection](sqlite-leak-without-a-vfs-call.md).

**Cost.** A writable connection that has only queried since its open or a schema change runs that callback for each statement. Not timed.

**Still open** with a trace callback of the application. A wrapper of that would need a function for each connection, as that of the rollback hook does, and any `sqlite3_trace_v2` would remove it. That was not built.

**Tests.** `the_commit_lsn_covers_a_script_beside_a_query`, `test_a_plain_connection_covers_a_script_beside_a_cursor_or_keeps_its_trace`, and the expected failure `the_commit_lsn_covers_a_script_beside_a_query_and_a_trace_callback`.
