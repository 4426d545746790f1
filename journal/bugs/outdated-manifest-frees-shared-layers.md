# One outdated manifest freed the layers of a live database

- **Found by** the tester of the operator tools, a model.
- **Symptom:** all inherited layers of a database were deleted, after the store had gone back to a tombstone from before an undelete, to a parent from before
  its branch, or to the empty first manifest of a restore.
- **Cause:** the search for references trusted any readable manifest.
- **Fix:** a purge adds the branches of a later copy to the tombstone. The catalog keeps the new id of an undeleted database until the old one is purged. A
  descendant without an origin is compared with its copies; any other earlier manifest of a branch lists at least the layers that it inherits now. Keeping a
  copy of the tombstone was rejected, because a recovery takes any copy as proof that a database has not been purged.
- **Cost:** one listing per purge, beside the read of the manifest, and a catalog change at format level 3. Below that level the new id is known for one term.
- **Test:** `the_purge_of_an_outdated_manifest_keeps_the_layers_of_a_later_branch`, `a_tombstone_from_before_an_undelete_does_not_free_the_layers`,
  `the_empty_first_manifest_of_a_restored_branch_does_not_free_the_layers`.
