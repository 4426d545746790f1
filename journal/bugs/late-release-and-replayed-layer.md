# A late release made a database `data_corrupt`

- **Found by** the tester who reviewed earlier fixes, a model.
- **Symptom:** after a move during a slow store, every attach failed with "the manifest is out of date", although no object was damaged.
- **Cause:** the release refused a commit that then became durable in the log, and its CAS timed out. An attach replayed that commit into a layer, and
  then the release landed. The unlisted layer ended above the current manifest, which is what the attach takes as proof of an outdated manifest.
- **Fix:** a release that has refused an admitted commit raises the generation by 2, and sets `may_have_orphans`. The replayed layer then belongs to an earlier
  generation, which the check already ignores and the sweep deletes. No owner ever had the skipped generation, so the check loses nothing.
- **Rejected:** provisional names for replayed layers would force a rewrite after every failover, and hide those layers from `cluster recover`. A field with the
  highest admitted LSN would need a new format, and so would not help before the finalization.
- **Cost:** none. Servers of earlier releases accept such a manifest, but their own releases still have the race.
- **Test:** `a_late_release_is_not_contradicted_by_the_replay_of_a_commit_that_it_refused`.
