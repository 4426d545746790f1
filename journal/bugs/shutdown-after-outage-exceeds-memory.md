# A shutdown just after a store outage exceeded the memory limit

- **Found by** a tester of the fix for stuck final flushes, a model.
- **Symptom:** SIGTERM as the store returned took a server with 96 busy databases to 1,060 of 1,024 MiB.
- **Cause:** final flushes borrow most of their memory from the cache, which the commits of the outage had already emptied.
- **Fix:** they borrow only what the outage has left of its budget. The tester's script then peaked at 921 MiB in two runs of a debug build.
- **Cost:** after an outage that has filled its budget, fewer final flushes run at once.
- **Test:** `final_flushes_and_outage_commits_fit_in_the_pool_together`.
