# Large commits took a small server with full attachments past its limit

- **Found by** the tester who checks the record of requests, a model.
- **Symptom:** after a failover, a server with 256 MiB had 5,500 small databases, and four tenants sent commits of 24 MiB. It reached 267 to 285 MiB.
- **Cause:** the 79 MiB for large commits are borrowed from the cache. Attachments, their turnover and the allocator had already taken the cache's memory, mostly without a permit.
- **Fix:** the thread that measures the heap also tells the engine how much could still be allocated. Beyond that, a part of a commit gets `throttled`, unless its database is the only one with such memory.
- **Rejected:** a smaller fixed budget, which would lower the largest commit of every small server.
- **Result:** 223 to 240 MiB in six runs of debug builds. In a seventh, at 224 MiB, a small request failed for 60 s after the failover, and the server wrote no more local files.
  Its logs were not kept, and four repetitions passed. The disk of the host had been nearly full minutes before, but the cause is unknown.
- **Cost:** such a server takes large commits one database at a time. One commit of the largest size is still admitted whatever the measurement says, or it could never succeed.
- **Test:** `without_spare_memory_only_one_database_at_a_time_sends_a_large_commit`, for the rule. The resident size needs a run of minutes.
