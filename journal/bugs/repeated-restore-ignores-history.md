# A repeated restore ignored `--keep-history`

Found by the tester who followed up the other reports' leads, a model.

## Symptom

After a plain restore, the same command with `--keep-history` exited with 0. The retention stayed, and the history had expired.

## Cause

The import key, by which a restore recognizes its own result, named only the database and the backup.

## Fix

The key also says whether the retention was removed, if the database has one. The other restore then finds the name taken.

## Rejected

Changing the retention of the existing database cannot bring expired versions back.

## Cost

A restore with `--keep-history` that 0.2.0 has started cannot be resumed. Delete its unfinished imports, and start again. The error first advised to
resume it, as the tester of the operator's tools, a model, reported. It now gives these steps
(`a_restore_with_history_says_how_to_replace_an_import_that_it_cannot_continue`). Adopting such an import is unsafe: its key equals that of a restore without the
option, which may still be running, and would then set the retention.

## Test

`a_restore_with_history_does_not_accept_the_result_of_one_without` in `crates/controller/tests/cluster/backups/restore.rs`.
