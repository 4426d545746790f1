# Every failed seal left a copy of the tail

- **Found by** the log tester, a model.
- **Symptom:** an idle cluster with an unsealable log of 20 MiB stored 288 MiB after 50 s.
- **Cause:** each attempt uploads packs under new keys before it verifies the end, and only the trim of a sealed log deleted them.
- **Fix:** an attempt that fails before its CAS deletes its packs.
- **Cost:** one DELETE per failed attempt.
- **Remains:** the packs of an attempt that crashes or cannot delete stay until the trim.
- **Tests:** `failed_seal_leaves_no_copy_of_the_tail`.
