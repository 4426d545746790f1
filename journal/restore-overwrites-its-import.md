# A restore overwrote what its unfinished import had acknowledged

- **Found by** the tester of the operator's tools, a model. The lost commits were its lead, which a test confirmed.
- **Symptom:** a token that was revoked by id during a restore could commit afterwards. A retention, limits and commits were lost too.
- **Cause:** the restore replaced the whole manifest of its import.
- **Fix:** the CAS keeps the revocations, limits, holds and `name_version`, and starts above the last writer epoch. It does not replace a manifest with a commit,
  and the restore reports that database as a failure. The owner has released the manifest by then, so it shows every acknowledged commit.
- **The retention** stays if `retention_version` shows a call. Format level 2 stores no version, so a call looks like the cluster default with which release 0.2.0
  creates the import. The import now starts with the backup's retention, and without a version the longer one wins if a server has attached it.
- **Open:** at level 2, a shorter retention is still overwritten. Keeping it would let a short default expire the history of a restore that release 0.2.0 has begun.
- **Rejected:** refusing the calls. A page server does not know that a database is an import, and other imports consist of commits.
- **Regression, kept:** an import that release 0.2.0 has begun, and a server has attached, keeps a default retention that is longer than the backup's. The tester of this fix showed that a rolling
  upgrade suffices. Its manifest equals that of an import whose retention a call has raised, and the old behavior erased the history which that call was to keep.
- **Open:** a limit that is cleared on the import looks like one that was never set, and becomes the backup's. Creating the import with the backup's limits would tell them apart; that was not tried.
- **Tests:** `a_restore_keeps_*` and `a_restore_does_not_replace_the_commits_of_its_import` in `backups::resumption`.
