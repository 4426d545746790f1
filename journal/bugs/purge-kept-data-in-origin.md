# A purge left data in the origin of an interrupted restore

- **Found by** the tester of the operator's tools, a model.
- **Symptom:** a restore was killed after it had published a database and its branch. Their later purge reported no remaining data, but the protected import
  `shared-layers-…` kept their layers.
- **Cause:** only the end of a restore purged the origins.
- **Fix:** the controller purges an origin without unfinished members, in each purge of a derived database and in its scan of imports.
- **Cost:** None.
- **Remains:** while another member is still an unfinished import, the origin keeps the shared layers for it.
- **Test:** `the_controller_purges_the_origin_that_an_interrupted_restore_has_left`.
