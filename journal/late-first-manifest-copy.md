# A late first manifest copy stayed until the daily sweep

- **Found by** the tester of known bugs, a model, for copies in general.
- **Symptom:** an upload of version 0 that landed after the owner had deleted that copy stayed for up to a day.
- **Cause:** the creator of a database uploads it, so the owner sees no failed upload and schedules no early sweep.
- **Fix:** the controller's audit, which lists every object anyway, removes a copy of version 0 that has a successor.
- **Cost:** none without such a copy.
- **Test:** `a_first_manifest_copy_whose_upload_lands_late_is_swept`.
