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

A recording VFS shim and callbacks, with SQLite 3.54, showed what can see the eight kinds of such statements (`CREATE` and `DROP` of a table, view, index and trigger):

| Observer | Kinds that it sees |
|---|---|
| The VFS | None. So no VFS can give this connection an LSN, and 0 to one that has only queried. |
| An authorizer | 2 |
| A trace callback | All |

**The attempt** is commit 871a7710. During a read transaction whose schema the commit LSN did not cover, a connection without a trace callback got one. The expected failure then passed, and a tester's script missed 0 of 70 cases instead of 7.
It was reverted, because a tester of that fix, a model, found two worse bugs in plain use:

- `VACUUM` crashed on a connection with a trace callback. SQLite saves and clears the trace mask meanwhile, as the ciphers' exports do, so the extension took the callback for absent and overwrote it.
- An `INSERT` of 80,000 rows into a table with a trigger took 13.6 s instead of 0.19 s. SQLite calls the callback for each step of a trigger, and it measured the whole text each time.

Each has a repair. But the mechanism would still miss connections with a trace callback of their own, and add a call to each statement of the others. `pagestore.sqlite` covers the case with a pragma.

**Closed** by the rule that was first rejected: each new schema that a writable connection sees raises its commit LSN. That needs no callback and no inspection of statements, so both are gone, as is the package's pragma.
A connection that only queries therefore has a nonzero commit LSN. A program that stores it must keep the maximum, since that of a lagging reader can be below an earlier one. A read-only connection still has 0.

**Tests.** `a_query_raises_the_commit_lsn_only_to_a_new_schema_of_a_writable_connection`, `the_commit_lsn_covers_a_script_beside_a_query`, and `test_a_vacuum_keeps_the_trace_callback`.
