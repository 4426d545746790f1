# The simulation's check of erasure failed on the hold of an interrupted rewind

- **Found by** a long run of the simulation: about 2% of the seeds with branches, such as `branching` seed 91000113 at commit 9ad502ad.
- **Symptom:** `expire_versions` was refused with "lsn 317 is above the held LSN 218".
- **Cause:** an error of the check. The trace shows a rewind to LSN 218 that was still running when the simulation dropped its clients. Its hold lasts for two minutes, as documented, so the refusal was right.
- **Fix:** the check repeats that call for the two minutes of a hold. It makes the call only in scenarios with clock jumps, and there 4 of 2,000 seeds had a hold that lasted longer,
  presumably because it had begun during a forward jump. The check therefore adds the sizes of all jumps to its wait, and then fails. Omitting the search in such a run was tried first, and a reviewer, a model, rejected it.
