# Before the finalization, moves postponed an erasure after a downtime

- **Found by** the model that made the fix in `erasure-misses-its-deadline.md`.
- **Symptom:** below format level 3, erasure was late by up to the length of an earlier downtime, if the database moved or restarted within every retention.
- **Cause:** versions 1 and 2 of the manifest have no field for durability marks. Each attachment made new ones in memory, and none lasted for a retention.
- **Fix:** those versions store a mark as a version hold with `expiration_time` 0, whose id is the mark's time. Releases 0.1.0 and 0.2.0 ignore an expired hold, and remove it before they count holds.
  Their branches, undeletes, restores and recoveries copy no hold, so no mark reaches a history that reuses its LSN.
- **Forgery:** this design was first rejected because a read token could take such a hold through a server of release 0.2.0. But a client's hold ends no earlier than about the time of its request, never at 0.
- **Cost:** one manifest write per mark, as at level 3. If an earlier release removes a mark, the next owner of this release makes a later one.
- **Checked** with real processes and an accelerated wall clock, one run each: a retention of 1,200 s, a downtime of 4 hours, a restart every 900 s and one rollback of the server to 0.2.0.
  The page was erased after 2,100 s. Without the fix it was still stored after 5,100 s.
- **Tests:** `repeated_moves_after_a_downtime_delay_no_erasure_before_the_finalization`, `an_earlier_downtime_delays_no_erasure_before_the_finalization`, `earlier_releases_read_a_durability_mark_as_an_expired_hold`.

These designs were rejected, from reading:

| Design | Reason |
|---|---|
| Take the upload time of a layer as its mark. | It comes from the store's clock alone. If that is behind, retained history expires. |
| Lower the stored delay once the delayed commits have expired. | After an outage they expire only by a mark, which is what the move loses. |
| Never merge a delayed file with later ones. | It helps only after a downtime, and adds a boundary to every kind of merge, for a delay that `cluster finalize` ends. |
