# The smallest server exceeds its memory limit in an outage on an idle host

- **Found by** a CI run on an otherwise idle machine, in which `the_smallest_server_stays_within_its_memory_limit_through_an_outage_that_fills_it` measured 258 of 256 MiB. It had passed in three runs at a load average above 100.
- **Repetitions,** six or eight at once without other load: 251 to 265 MiB, and five of six failed. Two runs each of 89abd9c3, 0cc63b9e and 3dd1c530 had 259 and 263, 255 and 254, and 263 and 250 MiB. So the last changes before 0.5.0 are not the cause.
- **Cause:** [several uses had no charge](../memory-accounts.md#what-filled-the-smallest-server): the allocator's rounding of commits, waiting commits and flushes, and a cache of the allocator for each of 24 or 32 workers.
- **Fix:** those are charged or smaller, a server has at most one worker per 16 MiB, and the [accounts](../memory-accounts.md) bound the sum of all charges.
- **Result:** nine of nine runs passed with 24 CPUs at a high priority, at 235 to 242 MiB.
- **Still open, now on a starved host.** At a load average of 160 to 225, with five or six runs at once, 6 of 21 failed: five at 256 to 264 MiB, and one at 301. Where the heap was logged, its active size peaked at 159 to 200 MiB,
  during the outage or up to a minute later. The plan allows about 180. Which allocation grows is unknown. Release 0.5.0 was not run under that load; it had passed at a load average above 100, so this may be a regression.
- **Test:** that one, unchanged. It cannot be an expected failure, because it passes in most runs.
