# A resumed restore published a damaged layer

- **Found by** a tester, a model, as a lead from the code. A test confirmed it.
- **Symptom:** a restore was interrupted after it had stored the manifest, and a layer was then damaged. The resumption reported success, and reads failed.
- **Cause:** only the upload verified existing layers, and a stored manifest skipped the upload.
- **Fix:** the resumption reads the restored layers that the manifest lists, and uploads damaged ones again. A damaged shared layer that it cannot replace is a failure of that database.
- **Rejected:** repeating the whole upload, which would bring back layers that a compaction of the import has erased.
- **Cost:** one download of each database that was interrupted between its manifest and its publication.
- **Test:** `a_resumed_restore_reuses_only_intact_layers`.
