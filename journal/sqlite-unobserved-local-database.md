# A SQLite transaction committed to a local database and a pagestore database

Found by the SQLite tester, a model.

**Symptom.** Both committed instead of a refusal, or only the local one did.

**Cause.** The VFS refuses such a commit in the local file's `xWrite`. After `journal_mode=WAL`, SQLite opens the WAL only at the next read, which could
follow the last point at which the VFS looked for it. And the `journal_mode=OFF` of a file that was attached later was never seen.

**Fix.** At the start of a transaction, `inspect_local_files` reads an earlier database whose WAL is not open, and asks a later one once for its journal
mode. A mode that is still unknown counts as a change. The files are also observed at the `EXCLUSIVE` lock. That alone is not enough, since a transaction
that has spilled takes it early. Observing from the local file's callbacks was rejected: with a shared cache, another connection can make those.

**Cost.** One read of one byte per transaction for each earlier local database without an open journal.

**Tests.** `commit_outcomes::a_local_database_whose_mode_was_set_unobserved_does_not_commit_with_another`, and
`unchanged_local_databases_do_not_get_a_commit_refused` for the healthy case.

**Later.** The tester of the fixes, a model, found that an authorizer that denies pragmas kept the WAL closed. If the pragma fails, the VFS now starts a backup of no pages,
which no authorizer sees. A `SELECT` was rejected, because it can be denied too, and can load the schema of the file that is being locked. The test is
`a_local_wal_database_does_not_commit_with_another_if_the_authorizer_denies_pragmas`.

**Open.** Under such an authorizer the journal mode of later local databases stays unknown, so a `BEGIN IMMEDIATE` with two of them is refused although it changes neither.
