# Overlapping restores corrupted a database or changed its protection

Found by the tester who followed up the other reports' leads, a model.

## Symptom

Two restores of one backup both exited with 0. Later 1,149 of 1,536 pages gave `data_corrupt`. In a second case a branch was published without its
shared layers, and in a third the slower restore turned off a protection that an operator had set.

## Cause

The names of layer lists depended only on the target, but their content also on which layers were shared, so the loser overwrote the winner's lists.
Two restores with different members used one temporary origin, and the first purged it before the second had installed its manifests. The update that
publishes a database also set its protection if it was published already.

## Fix

The name of a list also depends on the origin. The name of an origin depends on the new ids of its members, and it is purged only once none of them is
an unfinished import. That purge now runs at the end of every restore, so it also removes the origins of interrupted calls, which used to stay for
good. The controller applies `publish` and `if_importing` updates only to an unfinished import. Before it publishes, a restore checks that the
manifest ends with the backup's commit and that its origin is live.

## Rejected

Reading the origin again after the installation cannot tell a harmless purge from one that has missed the manifest, and purging the target in that
case races with a third restore. Closing the origin by compare-and-swap before its purge needs a marker in the manifest.

## Cost

A restore that is resumed with other members uploads the shared layers again. Each restore ends with one listing.

## Test

`a_slower_restore_does_not_replace_the_layer_lists_of_a_published_database`, `a_restore_keeps_the_shared_layers_that_a_concurrent_one_needs`,
`a_slower_restore_leaves_the_protection_of_a_published_database_unchanged`,
`a_restore_purges_the_shared_layers_of_an_interrupted_one_with_other_members` and `a_resumed_restore_does_not_publish_a_manifest_with_other_commits`
in `crates/controller/tests/cluster/backups/restore.rs`.
