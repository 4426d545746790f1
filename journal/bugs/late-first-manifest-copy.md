# A late first manifest copy stayed until the daily sweep

- **Found by** the tester of known bugs, a model, for copies in general.
- **Symptom:** an upload of version 0 that landed after the owner had deleted that copy stayed for up to a day.
- **Cause:** the creator of a database uploads it, so the owner sees no failed upload and schedules no early sweep.
- **Same kind,** in about one of 9,000 simulation seeds: a server that crashed just after an attach left the previous copy until the next attach.
- **Fix:** the controller's audit, which lists every object anyway, removes every copy of a live database that has a successor. It first reads the manifest and the latest copy, and keeps all if either is damaged or outdated.
- **Cost:** two reads and a deletion per database that has several copies during an audit.
- **Tests:** `a_first_manifest_copy_whose_upload_lands_late_is_swept`, `a_manifest_copy_is_swept_if_its_owner_crashes_before_deleting_it`, `an_earlier_manifest_copy_stays_while_the_latest_one_is_damaged`.
