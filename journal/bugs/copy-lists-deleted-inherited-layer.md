# The copy of a branch's manifest listed an inherited layer that had been deleted

- **Found by** the tester of upgrades, a model.
- **Symptom:** a branch with a branch of its own replaced an inherited layer, its parent was purged, and the cluster stopped. After the loss of that manifest, `cluster recover` could not rebuild it.
- **Cause:** the origin deletes a layer once no manifest lists it. The branch stored its next copy only with its next cleanup, which waits for up to 15 s between searches of its descendants.
- **Fix:** a manifest update that drops an inherited layer stores the copy at once. If that fails, the cleanup repeats it, as before.
- **Rejected:** reading the copies in the origin's search, which would add a listing and a read for every descendant.
- **Cost:** one more PUT for such a compaction, during which the database's other manifest updates wait.
- **Test:** `the_copy_of_a_manifest_drops_an_inherited_layer_without_the_delay_of_a_search`.

## A stop between the two writes

That left the older copy until the next attach, and a manifest that was lost in that time still could not be rebuilt.

**Fix.** From format level 5 on, the manifest that drops an inherited layer names it in `dropped_inherited_layers`, which the origin's search counts as a reference.
Any later update empties that field if the stored version has a copy. The cleanup job stores the copy and makes such an update, also after an attach, and `db compact` waits for it.

| Rejected | Reason |
|---|---|
| Store the copy first. | The key of a copy proves that its version was once the manifest. |
| Let the origin store the copies of its descendants. | A late write would leave an object in a purged database. |
| Rebuild from the compaction's output. | Recovery would have to infer which unlisted layers replace the missing one, and a garbage collection has no output. |

**Cost.** One more write of the manifest for such a compaction, unless another update follows first. While copies cannot be stored, a purged origin keeps those layers, as it does for a branch that is deleted in that moment, until its purge.
Level 4 keeps the former window.

**Tests.** `a_branch_is_rebuilt_if_the_copy_after_its_compaction_is_not_stored`, which was an expected failure, `dropped_inherited_layers_are_deleted_once_the_copy_is_stored` and `a_manifest_of_level_4_names_no_dropped_layer`.
