# The copy of a branch's manifest listed an inherited layer that had been deleted

- **Found by** the tester of upgrades, a model.
- **Symptom:** a branch with a branch of its own replaced an inherited layer, its parent was purged, and the cluster stopped. After the loss of that manifest, `cluster recover` could not rebuild it.
- **Cause:** the origin deletes a layer once no manifest lists it. The branch stored its next copy only with its next cleanup, which waits for up to 15 s between searches of its descendants.
- **Fix:** a manifest update that drops an inherited layer stores the copy at once. If that fails, the cleanup repeats it, as before.
- **Rejected:** reading the copies in the origin's search, which would add a listing and a read for every descendant.
- **Limit:** a stop between the two writes leaves the older copy until the next attach. A manifest that is lost in that time still cannot be rebuilt. The expected failure is `a_branch_is_rebuilt_if_the_copy_after_its_compaction_is_not_stored`.
- **Cost:** one more PUT for such a compaction, during which the database's other manifest updates wait.
- **Test:** `the_copy_of_a_manifest_drops_an_inherited_layer_without_the_delay_of_a_search`.
