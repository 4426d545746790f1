# After a restore, a purge named a sibling as a branch

Found by the tester of the token, limit and listing fixes, a model.

## Symptom

A purged parent had two branches. After their restore, the purge of one named the other.

## Cause

The [filter of a restored family](restored-purge-names-wrong-branches.md) kept every member with an unknown ancestor, and the purged parent was not in
the backup.

## Fix

An ancestor of the purged database itself does not count as unknown.

## Cost

None.

## Test

`the_purge_of_a_restored_branch_does_not_name_its_sibling` in `crates/controller/tests/cluster/backups/restore.rs`.
