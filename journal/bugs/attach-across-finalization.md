# An attach during `cluster finalize` reset the retention version

- **Found by** the operations tester, a model.
- **Symptom:** `retention_version` fell to 0, so a delayed `PATCH` shortened the retention and erased history.
- **Cause:** the attach saw level 2 before its CAS and stored no version. It saw level 3 afterwards, and kept none in memory.
- **Fix:** it reads the level once for its manifest, and keeps a version in memory unless that manifest shows an attach at level 3.
- **Test:** `an_attach_that_overlaps_the_finalization_does_not_lower_the_retention_version`.
