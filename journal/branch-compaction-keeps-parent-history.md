# Compacting a branch made a permanent copy of its parent's overwritten data

- **Found by** the storage engine tester, a model.
- **Cause:** inherited recent deltas were merged with the branch's own. The result spanned `oldest_lsn`, and garbage collection drops only files that end at or below it.
- **Fix:** a merge of recent deltas stops after a run that ends at `oldest_lsn`, if that run is inherited or the merge is requested.
- **Remains:** a file that an earlier release has merged that way, or within which `expire_versions` has put `oldest_lsn`, stays until `oldest_lsn` passes its end.
- **Cost:** one more merge per branch.
- **Test:** `compacting_a_branch_copies_no_overwritten_data_of_its_parent`.
