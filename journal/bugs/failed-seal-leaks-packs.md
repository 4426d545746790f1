# Every failed seal left a copy of the tail

- **Found by** the log tester, a model.
- **Symptom:** an idle cluster with an unsealable log of 20 MiB stored 288 MiB after 50 s.
- **Cause:** each attempt uploads packs under new keys before it verifies the end, and only the trim of a sealed log deleted them.
- **Fix:** an attempt that fails before its CAS deletes its packs.
- **Cost:** one DELETE per failed attempt.
- **After a crash:** the packs of that attempt are erased and trimmed with the rest of the log, so they outlast no entry of it. No other sealer may delete them earlier: they may belong to an attempt that still runs, and are
  the only copy of the tail if the log servers lose theirs. Names from the content would bound them, but a failed attempt could then delete the packs of a successful one.
- **Tests:** `failed_seal_leaves_no_copy_of_the_tail`, `trim_removes_the_packs_of_a_sealer_that_has_crashed`.
