# Steady deletions made a backup partial

Found by the tester of the backup and catalog fixes, a model.

## Symptom

With 40 short-lived databases per second and `--jobs 2`, a backup ended `partial` after 32 passes.

## Cause

The [fix for replaced databases](backup-omits-replaced-database.md) made another pass after every database that disappeared before its copy.

## Fix

The backup reads the tombstone of such a database. Only one that names a branch or an undeleted successor causes another pass. A tombstone that the
catalog does not confirm is a failure.

## Cost

Two requests per database that disappears.

## Test

`a_backup_is_complete_although_short_lived_databases_disappear_in_every_pass` in `crates/controller/tests/cluster/backups/creation.rs`.
