# A backup had two databases of one name

Found by the tester who followed up the other reports' leads, a model.

## Symptom

With over 1,000 databases, a name swap between two pages of the listing gave the backup two entries of one name. The restore gave that name to the
replaced database in 3 of 4 runs.

## Cause

A listing pages by name, so a rename takes a database past the cursor. The backup merged two such listings by id, with names from different moments.
`db list` could omit or repeat a database in the same way.

## Fix

`list_all_databases` names a snapshot, and the controller serves all its pages from the catalog of the first request. The backup takes all names from
its last listing.

## Rejected

The first fix gave each page a checksum of all rename counters, and started again if it changed. The tester of the backup and catalog fixes, a model,
showed that 11 renames per second then failed a listing of 8,000 databases over a link of 80 ms. Paging by id misses a parent that is deleted after
the cursor and its branch before it.

## Cost

The controller keeps up to 64 versions of its persistent maps. A listing starts again after a change of the leader.

## Test

`a_listing_has_each_database_once_during_renames` and `a_backup_gives_a_swapped_name_to_the_branch` in
`crates/controller/tests/cluster/backups/creation.rs`.
