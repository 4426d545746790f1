# A recovery made an interrupted restore look finished

- **Found by** the tester of the operator's tools, a model.
- **Symptom:** the repeated restore published a database with only the layers that had been uploaded.
- **Cause:** the recovery took the uploaded layers for evidence of an outdated manifest, and rebuilt one with their generation, which the restore takes for
  proof of its upload.
- **Fix:** those layers are evidence only for a database that the catalog has published. They are never assembled into flushes, because they keep the sequence
  numbers of their source, and an unlisted one does not raise the generation.
- **Cost:** none.
- **Test:** `recovery_does_not_finish_an_interrupted_restore`.
