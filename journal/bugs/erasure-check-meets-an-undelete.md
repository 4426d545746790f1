# The simulation's check of erasure compacted a database in the minute after its undelete

- **Found by** a long run of the simulation at commit 3f3ef061: `backups` seed 93004809 and `branching` seed 93003379.
- **Symptom:** 45 s after a compaction, a pack of the log had "expired" data.
- **Cause:** an error of the check. The databases had been undeleted 44 s and 16 s before the compaction, and no history expires in the first minute after that, as documented.
  So the data was retained, and the compaction rightly left the log alone. It was rare because the search skips layers in runs with branches, and a pack without an unflushed commit of another database is deleted anyway.
- **Fix:** the check waits until that minute has passed. Its search and its deadlines are unchanged.
- **Test:** both seeds pass with this change alone.
- **The same with a hold:** in `backups` seed 96000938 at commit 9498dd1e, an interrupted rewind held LSN 0 for its two minutes. The check waits for that time only after a rewind to LSN 0 that has not succeeded. A reviewer, a model, rejected a wait without that evidence.
