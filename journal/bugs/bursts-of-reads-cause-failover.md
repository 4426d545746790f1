# A server that was slow under new bursts of reads was failed over

- **Found by** a developer, a model, when [another fix](lost-last-write.md) shifted `a_server_that_slows_down_under_a_higher_load_keeps_its_databases` in simulated time.
- **Symptom:** an idle server gets a burst of 1,000 reads a little more often than once a second, and becomes slow. It was failed over at 27 of 100 start times,
  although its load had more than doubled. It was not run on real processes.
- **Cause:** a load counted as higher only above twice the earlier one plus 1,000 reads/s, a margin that no document stated. A sample covers one second, so most held exactly one burst.
  The server was kept only if a sample with a part of a second burst came within the 2.5 s of the timeout.
- **Fix:** the margin is 500 reads/s. Any sample of regular bursts that are at most a second apart shows more than half their rate. The margins are now documented.
- **Cost:** a slow server keeps its databases if its reads have just risen to between 500 and 1,000 a second above twice their earlier rate.
- **Test:** `a_higher_load_prevents_a_failover_at_every_phase_of_the_load_samples`.
