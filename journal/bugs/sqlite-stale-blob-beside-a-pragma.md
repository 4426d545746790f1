# A blob and a backup read an old snapshot beside an unfinished pragma

- **Found by** the tester of the repairs of SQLite, a model. No release had it.
- **Symptom:** after a violated constraint of an R-tree beside an unfetched `PRAGMA foreign_keys`, `blobopen` and `backup` omitted a later commit, without an error.
- **Cause:** a repair counted every unfinished pragma as a reader of the snapshot, so that a blob would open beside `PRAGMA table_info`. Most pragmas read no table.
- **Fix:** that repair is undone, because its bug was only a false error. SQLite's interface does not tell which pragmas hold a read transaction. The false error is a known issue again.
- **Test:** `a_blob_is_never_stale_after_a_violated_constraint_beside_an_unfinished_pragma`, and `a_blob_opens_after_a_violated_constraint_beside_an_unfinished_pragma`, which passes since [a later fix](sqlite-leak-without-a-vfs-call.md).

**Superseded.** That mechanism is deleted. No case remains with [the wrappers of the modules](../sqlite-module-wrappers.md), which prevent the leak.
