# An unfinished import was taken for a whole database

Found by the tester who followed up the other reports' leads, a model.

## Symptom

With `--id`, `db export` wrote 1,024 of 3,072 pages and `db branch` made them a visible database, both with exit code 0. An import whose database was
being deleted reported that it was complete.

## Cause

Only a lookup by name hides an import. The loader took every state other than `importing` for published.

## Fix

Export, restore, verify and rewind look their source up with `get_published_database`, and the controller refuses to branch an import. The loader
matches all states, and fails on `deleting`.

## Rejected

Hiding an import from every lookup by id would also hide it from its own loader, and from `db show`.

## Cost

None.

## Test

`id_of_an_unfinished_import_yields_no_partial_copy` in `crates/cli/tests/process/transfer.rs`, and `an_import_fails_if_its_database_is_being_deleted`
in `crates/controller/tests/cluster/imports.rs`.
