# A server that had not learned of the finalization lost a retention version

- **Found by** a fixer, a model, in a review of all reads of the format level. Only the test has shown it, not separate processes.
- **Symptom:** during `cluster finalize`, a database moves from a server at level 3 to one that is still at level 2. A call sets the retention there, and that server crashes.
  `retention_version` fell to its value before the move, so a delayed call could shorten the retention.
- **Cause:** the first attach at level 3 sets `schema_rewind_lsn`, after which every attach trusts the stored version. The second server decided by its own level, and counted only in memory.
- **Fix:** every update of a manifest that has `schema_rewind_lsn` stores the version. Such a manifest already needs level 3.
- **Rejected:** raising the level of the process from a manifest. One misplaced object would then end the possibility of a rollback for all databases of the server.
- **Cost:** in that state, one more manifest write for the attachment and for each call that leaves the retention unchanged.
- **Test:** `a_retention_version_is_stored_if_only_the_previous_owner_knows_of_the_finalization`.
