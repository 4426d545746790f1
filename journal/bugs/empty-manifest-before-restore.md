# The empty manifest from before a restore was trusted

- **Found by** a tester of the recovery's fixes, a model.
- **Symptom:** a restored database whose manifest and newest copy were lost was rebuilt as empty, and its shared layers were deleted. The same empty manifest
  in place of a tombstone freed the layers of a live descendant. A rebuilt restored database also lost its retention.
- **Cause:** a restore begins with an empty database, so its first manifest, unlike that of a branch, shows no origin. The copy that every creation now stores
  made the first case possible. The restore stored its own copy without the envelope of level 3.
- **Fix:** such a copy rebuilds nothing unless the catalog proves that no restore has finished, and it shows no links. Such a manifest without any copy stops the
  search for references. The restore stores its copy like an owner, and deletes the earlier ones.
- **Cost:** one LIST and one DELETE per restored database. An empty imported database without a manifest is not rebuilt.
- **Test:** `a_restored_database_is_rebuilt_with_its_retention_and_never_as_empty` and `the_first_manifest_of_a_restore_in_place_of_its_tombstone_frees_no_layer`.
