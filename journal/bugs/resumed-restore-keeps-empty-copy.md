# A resumed restore left the empty manifest copy

- **Found by** the tester of the operator's tools, a model.
- **Symptom:** `backup restore` was killed between a manifest and its copy, and resumed. If the manifest was lost or outdated before the first use, the database
  was empty, unrecoverable, or rebuilt with the default retention.
- **Cause:** the resumed call took the restored manifest for proof of both writes. `cluster recover` did the same when it published such an import.
- **Fix:** both store the copy before they publish.
- **Checked, from reading:** the other pairs of writes (an origin's manifest, a first manifest, the backup catalog) already repeat their second one.
- **Rejected:** a repair in the controller's audit. It would read a copy of every imported database in each run, and leave the time until then open.
- **Cost:** one more GET, PUT, LIST and DELETE for a database whose manifest the interrupted call had stored.
- **Tests:** `a_resumed_restore_replaces_the_empty_manifest_copy` and `a_recovery_that_publishes_an_interrupted_restore_stores_its_manifest_copy`.
