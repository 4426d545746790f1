# MinIO lost acknowledged writes, and blocked failovers

- **Found by** the tester of external contracts, a model.
- **Symptom:** a power loss of MinIO lowered the durable LSN from 50 to 49, or damaged the catalog head. A machine that was lost during an upload blocked its own failover for 30 s.
- **Cause:** MinIO does not sync the rename that completes a write, and locks a key before it reads the body. The manual listed it as tested, and required neither durability nor a bound on that lock.
- **Fix:** no client can repair or detect the first, since a read before the power loss returns the write. Both are stated requirements, with the mount option `dirsync` and `MINIO_IDLE_TIMEOUT=5s`. The test cluster sets the latter.
- **What that missed,** found by the tester of upgrades, a model: with `dirsync`, MinIO alone still lost writes in 6 of 6 power losses on btrfs, 5 of 6 on ext4 without a journal, and 6 of 6 after `remount,dirsync`.
  XFS, and ext4 with a journal, lost none in 6 if mounted with the option. The requirement names those.
- **Test:** none in the project, whose tests do not install MinIO. With both settings, the tester's six scripts pass: no commit is lost, a failover takes 5.4 s and a takeover 7.5 s.
