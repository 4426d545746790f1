# A refused rename disabled the cached name

- **Found by** the controller tester, a model.
- **Symptom:** the unchanged name could not be opened without a controller.
- **Cause:** the manifest had the raised `name_version`, and the catalog the old one.
- **Fix:** a refusal stores the raised version too. After a rename that is interrupted and never repeated, the two still differ until the next rename. Repairing
  that in route checks could make a slow rename fail again and again.
- **Cost:** none.
- **Test:** `a_refused_rename_leaves_the_cached_name_usable`.
