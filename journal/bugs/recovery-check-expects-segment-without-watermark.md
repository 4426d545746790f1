# The simulation expected a segment that it had removed together with its watermark

- **Found by** a run of the simulation: `recovery` seed 96000006 at commit 9498dd1e.
- **Symptom:** a recovered database was at LSN 16 instead of 19, and no loss was reported.
- **Cause:** an error of the check. At format level 3, the run had removed the last segment of an unsealed log and the watermark above it. Those were the log's last two writes, so the store equalled that of a crash
  just before them, which [nothing can detect](../../docs/operations/recovery.md#what-cannot-be-detected). The check allowed for that only with a copy, which takes the watermark's role at level 4.
- **Fix:** it also allows for it if both objects are removed, and the log is unsealed and has no later segment. It excuses only the commits of that segment, or, for a database whose run there is in a pack, the unflushed ones.
- **Test:** that seed.
