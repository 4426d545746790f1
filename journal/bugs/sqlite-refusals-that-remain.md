# SQLite refused valid work: under an authorizer, after a rename, and above the size limit

Found by the SQLite testers, models.

## Fixed: a main database of another VFS

**Symptom.** Under an authorizer that denies pragmas, `BEGIN IMMEDIATE` was refused beside an unchanged local file, if the main database named a VFS or was opened before the extension was loaded.

**Cause.** Without the local file's journal mode, the commit must wait for the deletion of the super-journal. That goes through the main database's VFS, and only the extension's copy of `unix` reported it.

**Fix.** The extension replaces `xDelete` in SQLite's own `unix` VFSs. **Cost:** two string comparisons for each deleted journal of the process.

**Test.** `a_main_database_of_another_vfs_gets_no_commit_refused_if_the_authorizer_denies_pragmas`.

## Not fixed

Each is a clear refusal that loses nothing, and has a test that is expected to fail.

| Refusal | Why it stays |
|---|---|
| The same, if the main database is in memory and has changed | SQLite then has no super-journal, so no call follows the first phases that could still fail. The local file shows a change only by a write, after the commit would have been sent. An authorizer is skipped while a schema loads, but `journal_mode` then reaches only the main database. `sqlite3_db_cacheflush` omits a changed first page. |
| A renamed database with a database token, while the former name is free | Its transaction must fail if the name is taken, so a success would tell the token that it is not. A database token is promised to learn nothing about other names. An exception for its own former names needs a stored list or a signed proof of an earlier lookup, and still reveals that bit. |
| A renamed database without a controller | The client and the server see the same whether the name is free or another database has taken it, and in the second case a commit would go to the wrong database. Only a creation that waits for the server of the name's former holder could [change that](../sqlite-renamed-databases.md). |

The deletion above the size limit [is fixed](sqlite-deletion-above-size-limit.md).
