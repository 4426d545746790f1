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

**Unknown journal modes.** Under such an authorizer the mode of later local databases stays unknown, so a `BEGIN IMMEDIATE` with two of them was refused although it changed neither. The commit could not wait
for the second phase, whose errors SQLite ignores with a super-journal. It is now sent when SQLite deletes the super-journal: all first phases have passed by then, and an error still rolls back.
The tests are `unchanged_local_databases_do_not_get_a_commit_refused_if_the_authorizer_denies_pragmas` and the one after it.

**A local main database, or a temporary file.** The refusal had stayed for both: the former has its super-journal in its own VFS, and the rollback of the latter deletes it too. But the extension
already replaces the default VFS by a copy, which now reports the deletion. The journals of temporary databases lose their record of the super-journal before the commit starts to wait, so no
rollback deletes it while the pagestore file is locked. A commit waits for one exact name. The tests are `an_unchanged_local_main_database_gets_no_commit_refused_...`,
`the_rollback_of_a_temporary_table_does_not_send_a_refused_commit` and, for an older SQLite, `test_a_commit_beside_a_large_temporary_table_is_atomic_...`.

**Left open by this fix.** A main database that names another VFS, or was opened before the extension was loaded, did not use that copy. Until the later file's first phase, an unchanged one makes the same calls as
one with `journal_mode=OFF` whose first page has changed. Overwriting `xDelete` in SQLite's own `unix` VFS was rejected, since other threads may be using it.
[A later fix](sqlite-refusals-that-remain.md) does that all the same, and `a_main_database_of_another_vfs_gets_no_commit_refused_...` passes.
