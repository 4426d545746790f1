# The slower of two restores reported failures for whole databases

Found by the tester of the backup and catalog fixes, a model.

## Symptom

In 8 of 30 rounds of three overlapping restores, one printed `database_not_found` for published databases, or only `permission_denied`.

## Cause

The faster restore purged the temporary origin that the slower one was using, or the slower one protected it between the other's two requests.

## Fix

A member that is published counts as restored, whatever failed in this call. The purge of an origin is repeated if it is protected again.

## Cost

One lookup per failed database.

## Test

`a_slower_restore_leaves_the_protection_of_a_published_database_unchanged` in `crates/controller/tests/cluster/backups/restore.rs`.
