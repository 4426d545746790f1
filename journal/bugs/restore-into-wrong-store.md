# A restore wrote layers into the wrong store

Found by the tester of the operator's tools, a model.

## Symptom

With the second and third of `--s3-endpoints` swapped, or with an object server that was on an empty directory for 2.5 s, `backup restore` exited with
0 and published a database whose reads gave `data_corrupt`.

## Cause

The command read only the marker of the first store, and did not bind its bucket to the cluster as nodes do. So no store could refuse its writes.

## Fix

`create` and `restore` check the marker of every store, and then bind the bucket to the cluster id.

## Rejected

The nodes' whole start-up check writes probes, and a backup must work with credentials that only read.

## Cost

One GET per store and command.

## Test

`restore_refuses_swapped_endpoints` in `crates/cli/tests/process/backups.rs`.
