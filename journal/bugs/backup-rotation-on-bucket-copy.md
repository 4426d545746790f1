# A cluster on a copy of the bucket deleted the original's backups

Found by the tester who adapted public failure reports, a model.

## Symptom

A staging cluster on a copy of the bucket shared the backup bucket. Its `delete --keep 1` deleted production's only backup, and `latest` selected
staging's.

## Cause

A backup identified its cluster only by the cluster id, which a copy keeps.

## Fix

The controller reports a checksum of its endpoints and bucket names, and the backup's id ends with it. `--keep`, `latest` and resumption compare it. A
backup without one is never deleted in favor of one that has it.

## Rejected

A chain of markers in the cluster's bucket does not work: both clusters descend from a backup that precedes the copy. The command's own endpoints
differ between a scheduled job and the HTTP API of one cluster. A field in the backup catalog would make it unreadable for other clusters that still
run 0.2.0.

## Cost

A change of the endpoints starts a new series with a full backup. Earlier series, and backups of 0.2.0, must be deleted by id. A copy with the same
URLs and bucket names, in another network, still counts as the same cluster: it is then indistinguishable from a restored store.

## Test

`a_cluster_on_a_copy_of_the_bucket_has_its_own_backups` in `crates/controller/tests/cluster/backups/deletion.rs`.
