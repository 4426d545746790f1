# A refused rename disabled the cached name

- **Found by** the controller tester, a model.
- **Symptom:** the unchanged name could not be opened without a controller.
- **Cause:** the manifest had the raised `name_version`, and the catalog the old one.
- **Fix:** a refusal stores the raised version too. After an interrupted rename, a task of the leader sends that version to the owner again
  and then stores it. A new leader finds the difference when it reads each manifest. The task yields to a rename in progress, which it would otherwise make fail.
- **Cost:** one task of the leader.
- **Tests:** `a_refused_rename_leaves_the_cached_name_usable`, `an_interrupted_rename_leaves_the_cached_name_usable`.
