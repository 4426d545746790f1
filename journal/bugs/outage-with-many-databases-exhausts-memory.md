# A store outage with many databases got a server killed

- **Found by** the testers of overload and of followers, each a model.
- **Symptom:** the kernel killed a server with 256 MiB and 2,000 databases 22 s into an outage that log servers bridged. Another grew by 3 MiB per second, with thousands of "follower start" tasks.
- **Cause:** every database had a flush in progress, with its tasks, buffers and connection, but was charged only for its records. Manifest writes and cleanups had no limit either.
  Timers started a further task for followers, for the usage and for a cache fill although the previous one was still waiting.
- **Fix:** a flush is charged 128 KiB of `file_buffer_bytes` beyond its records. Each attempt to write a manifest, and each cleanup, takes a permit. The large futures are allocated only after those permits.
  A database has at most one pending follower start, usage update and cache fill.
- **Rejected:** holding a permit until a manifest write succeeds. A few hundred databases whose manifests the store rejects would have stopped all flushes.
- **Result,** one run each of a debug build: a peak of 218 MiB, as before the outage, and a growth of 3 MiB in 113 s.
- **Cost:** at 256 MiB, about 170 flushes and 128 manifest writes are in progress at once, and from 2 GiB on over 1,000 each.
- **Tests:** those in `crates/storage/tests/engine/outage_memory.rs`, and `a_database_has_one_pending_start_of_followers_while_its_manifest_cannot_be_written`. The cache fill has no test of its own.
