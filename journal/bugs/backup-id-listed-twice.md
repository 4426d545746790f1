# `backup delete --keep 1` deleted every backup

- **Found by** the tester of the operator's tools, a model.
- **Symptom:** a creation lost the response to its first write of the catalog, and an overlapping one finished that backup. The catalog then had two complete backups with one id, and `--keep 1` deleted both.
- **Cause:** the retry added its record again, with the same id. The deletion selected the older record, and removed every record with its id.
- **Fix:** each attempt generates its own id. A deletion counts an id once, by its last record, because existing catalogs can have such a pair.
- **Tests:** `a_creation_that_loses_a_response_does_not_reuse_an_id_that_another_has_finished`, `an_id_that_is_listed_twice_counts_as_one_backup`.
