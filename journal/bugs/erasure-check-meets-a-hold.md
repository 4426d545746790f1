# The simulation's check of erasure failed on the hold of an interrupted rewind

- **Found by** a long run of the simulation: about 2% of the seeds with branches, such as `branching` seed 91000113 at commit 9ad502ad.
- **Symptom:** `expire_versions` was refused with "lsn 317 is above the held LSN 218".
- **Cause:** an error of the check. The trace shows a rewind to LSN 218 that was still running when the simulation dropped its clients. Its hold lasts for two minutes, as documented, so the refusal was right.
- **Fix:** in scenarios with rewinds and backups, the check repeats that call until the hold has ended. Its timeout of 180 s still fails a hold that never ends.
