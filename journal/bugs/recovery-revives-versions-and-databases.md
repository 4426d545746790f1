# A recovery revived expired versions and purged databases

- **Found by** the tester of the known issues, a model.
- **Symptom:** a rebuilt manifest had no retention or holds, and too low an `oldest_lsn`. An older manifest in place of a tombstone was listed as a recovered
  database.
- **Cause:** those changes stored no copy, so a copy could not be trusted. A live manifest was always taken for proof of an outdated catalog.
- **Fix:** each such change stores a copy before its reply. Too short a retention would expire history, and an owner of 0.2.0 stores no such copy, so only a
  copy from format level 3 gives the retention. A live manifest counts against an intact catalog only with an object that a purge removes.
- **Regression:** the first version also ignored the recoverable tombstone of a database whose purge was pending, so a catalog from its backup lost that purge. A fix
  tester, a model, found it. `a_catalog_from_its_backup_keeps_a_purge_that_has_not_begun` shows it.
- **Cost:** one more PUT and a later DELETE per hold, retention change and expiry. A new envelope for copies at level 3.
- **Test:** `a_rebuilt_manifest_keeps_the_retention_the_holds_and_the_oldest_lsn` and `an_older_manifest_does_not_revive_a_purged_database`.
