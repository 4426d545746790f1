# A repeated backup deletion deleted a second backup

Found by the tester of the operator's tools, a model.

## Symptom

`backup delete latest` was killed after it had changed the catalog. Its repetition deleted the next backup. With an id, the repetition failed and the
objects stayed.

## Cause

The command selected its backups again, and failed on an unknown id before it collected garbage.

## Fix

A deletion refuses `latest`. It always collects garbage, and an id that still has objects counts as deleted by this call. `--keep` selects inside the
catalog's compare-and-swap, so a concurrent deletion of the newest backup cannot leave none.

## Rejected

Recording the pending deletion in the catalog needs a new format, and still cannot tell a retry after a lost response from a new call.

## Cost

Scripts that delete `latest` must pass an id.

## Test

`a_repeated_deletion_finishes_the_first_and_deletes_no_other_backup` in `crates/controller/tests/cluster/backups/deletion.rs`.
