# A flush hid the layers of a cancelled compaction

- **Found by** seed 0 of the simulation's realistic profile, after a change to the start-up check had shifted its schedule.
- **Symptom:** two image files that no manifest listed were never deleted.
- **Cause:** a release cancelled a compaction during its manifest CAS. Only the flag `has_unfinished_update` recorded that, and a flush that ended before the release cleared it.
  The released manifest therefore asked for no sweep.
- **Fix:** an update that finds the flag set schedules a sweep, which the next owner inherits.
- **Test:** `the_layers_of_a_cancelled_manifest_update_are_swept_although_a_flush_follows_it`.
