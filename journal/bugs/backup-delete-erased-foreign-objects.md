# `backup delete` erased the objects of other programs

- **Found by** the tester of the operator's tools, a model.
- **Symptom:** `backup delete --keep 7` selected no backup, and deleted an export at `backups/orders-2027.db`.
- **Cause:** garbage was every key below `backups/` that no index needed.
- **Fix:** only a key in the form that a backup writes is garbage: a generated id, followed by an index part or a file of a database.
- **Test:** `a_deletion_keeps_the_objects_of_other_programs`.
