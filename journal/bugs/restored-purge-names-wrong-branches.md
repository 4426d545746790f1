# After a restore, a purge named the wrong branches

Found by the tester of the backup and catalog fixes, a model.

## Symptom

The purge of a restored branch named its parent as a branch. That of the parent omitted a compacted branch, which still had its pages.

## Cause

The members of a restored family inherit from one temporary origin, which the purge took for a former id of the database. A branch that shared no
layer was not in its parent's family.

## Fix

A restore also groups by parents, and gives every family of several members an origin. The purge keeps only the descendants whose chain of parents
reaches the database, or is unknown.

## Cost

A family without shared layers now has an empty origin. Databases that 0.2.0 has restored lack the link to a compacted branch.

## Test

`the_purge_of_a_restored_database_names_exactly_its_branches` in `crates/controller/tests/cluster/backups/restore.rs`.
