# Unavailable databases stopped a backup, and a damaged index every deletion

Found by the tester of the operator's tools, a model.

## Symptom

With 17 of 40 databases unavailable, `backup create` ended without a report. One truncated index kept `backup delete` from freeing any object, for all
clusters of the backup bucket.

## Cause

Any 17 timeouts counted as an outage. Garbage collection failed at the first index that it could not read.

## Fix

An outage is now a run of consecutive timeouts that exceeds the concurrency by 128. A damaged index keeps only the objects that are not known to
belong to another cluster id, and the report names it. A backup with a damaged index no longer counts for `--keep`, which would have deleted intact
ones in its favor.

## Rejected

A run of 17 consecutive timeouts fails too: the healthy databases finish first, and all timeouts then arrive together.

## Cost

In a real outage the command waits for about five timeouts instead of one. `--keep` reads each index twice.

## Test

`unavailable_databases_do_not_stop_a_backup_of_the_others` and `an_outage_ends_a_backup_and_leaves_it_resumable` in
`crates/controller/tests/cluster/backups/creation.rs`, and `a_damaged_index_keeps_only_the_backups_and_objects_of_its_cluster` in
`crates/controller/tests/cluster/backups/deletion.rs`.
