# Outdated catalog records hid databases and swapped names

- **Found by** the tester of the operator's tools, a model.
- **Symptom:** without the head and its backup, restored databases returned as unfinished imports and were deleted, and a swapped name selected the replaced
  database.
- **Cause:** the last record in any chunk was trusted.
- **Fix:** unless the head itself is current, a name is dropped if the manifest has a higher `name_version` or two records have it. An importing record is
  protected and reported, or published if its restore had stored its manifest. An incomplete catalog protects every database.
- **Cost:** a rename that failed also raises `name_version`, so such a database is renamed to `recovered-<id>` after a restore from the backup. The report has
  its name.
- **Test:** `an_outdated_record_neither_binds_a_name_nor_lets_an_import_expire`.
