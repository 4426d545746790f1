# One lost pack cost up to an hour of commits

- **Found by** the tester of durability, a model.
- **Symptom:** 135 s after their only commit, three small databases lost one pack and their server. All three gave `data_corrupt`. In 0.3.0, only the last two minutes depended on a pack.
- **Cause:** 0.4.0 [deferred the flush](../rare-flushes.md) of small layers for 30 to 60 minutes. Packs have no copy, and many databases share one.
- **Fix:** the deferral is deleted, with its four exceptions. Every commit is flushed within `max_unflushed_age`.
- **Rejected:** a copy of each older pack, which was not built. Merges, trims, erasure and salvage would all have to know the copies, and so would the protocol model.
- **Cost:** a server with 2,000 databases that commit once a minute sends 50 PUT/s instead of 3.3 (simulated time, 30 minutes), which misses the target of 4. The test of that target is replaced by a bound per database.
- **Test:** `lost_packs_cost_no_commit_that_is_older_than_two_minutes`.
