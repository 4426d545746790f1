# The smallest server exceeds its memory limit in an outage on an idle host

- **Found by** a CI run on an otherwise idle machine, in which `the_smallest_server_stays_within_its_memory_limit_through_an_outage_that_fills_it` measured 258 of 256 MiB. It had passed in three runs at a load average above 100.
- **Repetitions,** six or eight at once without other load: 251 to 265 MiB, and five of six failed. Two runs each of 89abd9c3, 0cc63b9e and 3dd1c530 had 259 and 263, 255 and 254, and 263 and 250 MiB. So the last changes before 0.5.0 are not the cause.
- **Cause:** unknown. Near the peak, about 42 MiB were the executable's pages, and about 220 MiB were anonymous, with over 100 threads. The earlier fix had measured 217 to 234 MiB in all.
- **Open.** No fix was tried, for lack of time. A slightly smaller budget for the outage would gain only about 6 MiB before the test's own condition for a full log fails.
- **Test:** that one, unchanged. It cannot be an expected failure, because it passes in some runs.
