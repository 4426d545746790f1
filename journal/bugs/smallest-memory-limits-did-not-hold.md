# The smallest memory limits did not hold

- **Found by** the testers of overload and of the record of requests, both models. It was a known issue.
- **Symptom:** a server with `--memory-limit 128MiB` reached 144 to 161 MiB, and a cgroup could kill it. One with 256 MiB and 2,000 databases reached 257 MiB at the end of a store outage.
- **Cause:** about 90 MiB do not depend on the limit: 44 for the mapped executable, and the rest for threads, connections and the allocator. Below 427 MiB, the server reserves only half of its limit for all that has no permit.
  The cache normally yields the difference. The commits of an outage cannot, and they could take two thirds of the pool.
- **Fix:** a limit below 256 MiB is refused. The budget for an outage leaves out what the reserve lacks, in full once attachments use half of their budget.
- **Rejected:** smaller budgets for 128 MiB. The fixed part would leave under 10 MiB for commits, attachments and the cache together.
- **Cost:** at 256 MiB with over 1,000 databases, commits are throttled after 43 MiB of an outage instead of 85. From 427 MiB on nothing changes. Four tests that used 128 MiB now have two or three times the limit and the load.
- **Tests:** `a_memory_limit_that_the_server_cannot_keep_is_refused`, and `an_outage_leaves_a_small_server_the_memory_that_has_no_permit` for the budgets.
  `the_smallest_server_stays_within_its_memory_limit_through_an_outage_that_fills_it` checks the resident size of a process: 273 MiB without the fix, and 217 to 234 in five runs with it.
- **Result:** a peak of 216 MiB in the same run, with a debug build.
- **A regression,** found by a tester, a model: the first fix also halved `max_tail_bytes`, below what admission lets in. Two commits of 15 MiB then suspended all segments until a checkpoint, which in an outage never came.
  The log has its former limit again (`the_tail_of_the_smallest_server_has_room_for_all_admitted_commits`).
