# A backup combined one cluster's controller with another's bucket

Found by the tester of the operator's tools, a model.

## Symptom

A scheduled job reached a new, empty cluster, but still had the former `s3_bucket`. It stored a `complete` backup of 0 databases under the former
cluster's id, and `delete --keep 1` erased the real ones.

## Cause

The list of databases came from the controller and the identity from the bucket, and nothing compared them.

## Fix

`get_cluster` has the controller's process id, and `create` and `restore` require its marker in every store of the bucket. `create` checks again
before it finishes. A copy that was made while that controller ran has the marker too, so each database's server must also confirm the LSN and the
time of the manifest's last commit.

## Rejected

Comparing cluster ids alone accepts every copy of the bucket.

## Cost

One more request per database. A controller of 0.2.0 reports no process id, so only the check per database applies to it.

## Test

`a_backup_refuses_the_bucket_of_another_cluster` and `a_backup_takes_no_commit_from_a_cluster_on_a_copy_of_the_bucket` in
`crates/controller/tests/cluster/backups/creation.rs`.
