# An unreadable copy of the backup catalog stopped backup commands

- **Found by** a tester who reviewed the fixes, a model, as a lead from the code.
- **Symptom:** if every GET of `backup-catalog-copy` failed, so did `create` and `delete`, with no remedy in the error. The
  [comparison of versions](backup-catalog-copy-goes-back.md) extended that to `list`, `verify` and `restore`.
- **Cause:** every read of the catalog needed the copy.
- **Fix:** commands that change no backup do without it. `create` and `delete` still fail, before any change, and say to remove the object.
- **Rejected:** changing the catalog without the copy. `delete` could then free the backups that an outdated catalog lacks, and `create` would raise
  that catalog's version until the comparison no longer exposes it.
- **Cost:** those commands first wait for the retries of the GET, up to 5 s, and cannot notice an outdated catalog meanwhile.
- **Test:** `an_unreadable_catalog_copy_stops_only_changes_and_can_be_removed`.
