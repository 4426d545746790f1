# A backup had two databases of one name

Found by the tester who followed up the other reports' leads, a model.

## Symptom

With over 1,000 databases, a name swap between two pages of the listing gave the backup two entries of one name. The restore gave that name to the
replaced database in 3 of 4 runs.

## Cause

A listing pages by name, so a rename takes a database past the cursor. The backup merged two such listings by id, with names from different moments.
`db list` could omit or repeat a database in the same way.

## Fix

Each page has a checksum of all databases' rename counters, which the catalog maintains as an index. `list_all_databases` starts again if it changes.
The backup takes all names from its last listing.

## Rejected

Paging by id misses a parent that is deleted after the cursor and its branch before it. A plain counter of renames differs between controllers,
because a snapshot of the catalog does not have it.

## Cost

A rename restarts a listing of several pages. The protocol has one more optional field.

## Test

`a_listing_has_each_database_once_during_renames` and `a_backup_gives_a_swapped_name_to_the_branch` in
`crates/controller/tests/cluster/backups/creation.rs`.
