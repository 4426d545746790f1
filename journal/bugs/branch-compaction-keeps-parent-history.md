# Compacting a branch made a permanent copy of its parent's overwritten data

- **Found by** the storage engine tester, a model.
- **Cause:** inherited recent deltas were merged with the branch's own. The result spanned `oldest_lsn`, and garbage collection drops only files that end at or below it.
- **Fix:** a merge of recent deltas stops after a run that ends at `oldest_lsn`, if that run is inherited or the merge is requested.
- **Second fix:** a file that 0.2.0 had merged that way, or within which `expire_versions` or a hold kept `oldest_lsn`, still stayed. An erasure now splits each run that spans
  `oldest_lsn` into two. That loses no record, and garbage collection drops the lower one like any other.
- **Also:** the seeded test of that fix found that an image kept overwritten pages if a later partition shared it and had no expired delta. Such a partition now gets an image too.
- **Cost:** one more merge per branch, and one rewrite of at most one run per partition and erasure.
- **Tests:** `compacting_a_branch_copies_no_overwritten_data_of_its_parent`, `erasure_within_files_takes_all_expired_data_and_no_other`.
