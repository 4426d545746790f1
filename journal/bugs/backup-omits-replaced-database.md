# A complete backup lacked an undeleted or replaced database

Found by the tester of the operator's tools (undelete) and the tester who followed up the other reports' leads (branch), both models.

## Symptom

A database was deleted and undeleted, or replaced by its branch, after the backup's listing and before its copy. The backup was `complete` without it,
and `delete --keep 1` then removed its last backup.

## Cause

`database_not_found` was taken as proof that nothing was left to back up. The data continued under a new id, which was in no listing.

## Fix

The backup works in passes (`crates/backup/src/create/passes.rs`). Each lists the databases and copies the ids that are new. There are at least two,
and it ends only after a pass in which no listed database disappeared with a successor. What still disappears in pass 32 is a failure.

## Rejected

Looking up the name of a missing database again finds an undelete, but not a branch under another name. Repeating until a listing adds nothing never
ends in a cluster with steady creations, so new databases alone cause at most three passes.

## Cost

One more listing in a cluster that creates databases.

## Test

`a_backup_has_a_database_that_is_undeleted_while_it_runs` and `a_backup_gives_a_swapped_name_to_the_branch` in
`crates/controller/tests/cluster/backups/creation.rs`.
