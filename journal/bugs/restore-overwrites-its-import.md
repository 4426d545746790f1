# A restore overwrote what its unfinished import had acknowledged

- **Found by** the tester of the operator's tools, a model. The lost commits were its lead, which a test confirmed.
- **Symptom:** a token that was revoked by id during a restore could commit afterwards. A retention, limits and commits were lost too.
- **Cause:** the restore replaced the whole manifest of its import.
- **Fix:** the CAS keeps the revocations, limits, holds and `name_version`, and starts above the last writer epoch. It does not replace a manifest with a commit,
  and the restore reports that database as a failure. The owner has released the manifest by then, so it shows every acknowledged commit.
- **The retention** stays if `retention_version` shows a call. Format level 2 stores no version, so a call looks like the cluster default with which release 0.2.0
  creates the import. The import now starts with the backup's retention, and without a version the longer one wins if a server has attached it.
- **At first,** a shorter retention at level 2 was still overwritten. Keeping it would let a short default expire the history of a restore that release 0.2.0 has begun.
- **Rejected:** refusing the calls. A page server does not know that a database is an import, and other imports consist of commits.
- **Regression, kept:** an import that release 0.2.0 has begun, and a server has attached, keeps a default retention that is longer than the backup's. The tester of this fix showed that a rolling
  upgrade suffices. Its manifest equals that of an import whose retention a call has raised, and the old behavior erased the history which that call was to keep.
- **Tests:** `a_restore_keeps_*` and `a_restore_does_not_replace_the_commits_of_its_import` in `backups::resumption`.

## A shorter retention and a cleared limit

- **Cause:** the manifest did not show which settings the import had started with. A cleared limit looked like one that was never set, and a shorter retention like a default.
- **Fix:** the controller stores the backup's retention and limits in a new import before it answers, with writer epoch 1 as a marker in the same CAS. The restore keeps all settings of a marked import.
- **Rejected:** another `import_key` as the marker, because release 0.2.0 could not resume that import after a rollback. The limits in the catalog's pending operation, which level 2 cannot store.
- **Cost:** one GET and one PUT per restored database, and an optional field of `create_database`.
- **Remains:** an import without the marker follows the earlier rules. For one of release 0.2.0, a default and a call that sets the same value leave identical objects, so no fix can tell
  them apart, and the longer retention erases nothing.
- **Tests:** `a_restore_at_format_level_2_keeps_a_shorter_retention_of_its_import`, `a_restore_keeps_a_limit_cleared_that_was_cleared_on_its_import`.
  `a_restore_keeps_the_changed_settings_of_an_import_of_release_0_2_0` and `a_restore_replaces_the_default_retention_of_an_attached_import` are expected to fail.
