# A restore cleared `may_have_orphans`

- **Found by** a tester, a model, as a lead from the code. A test confirmed that the flag is lost.
- **Symptom:** after a failover of the unfinished import, the next owner had no reason to list its prefix soon, so unlisted objects could stay longer.
- **Cause:** `merge_manifests` took the flag from the restored manifest.
- **Fix:** it keeps that of the import. The cost is the listing that the flag asks for.
- **Test:** `a_restore_keeps_the_orphan_flag_of_its_import`.
