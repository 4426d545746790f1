# Two fault tests fail on a saturated host

- **Found by** the test suite, beside builds and other loads, at a load average of 90 to 150 on 32 CPUs.
- **Symptom:** `extreme_inputs_stay_within_the_memory_limit_and_delay_no_other_database` failed in three of four such runs. One read waited for 110 to 181 ms of the reactor's CPU time, against
  a limit of 100 ms. `sigterm_during_an_outage_ends_the_server_in_time_and_loses_nothing` failed once: the server had logged its last step, but its exit was reported after more than 30 s.
- **Cause:** not determined. The threads that populate the heap have `SCHED_IDLE`. If they starve, the reactor takes the page faults itself, and the process cannot end until they have run.
- **Not fixed.** 80 separate repetitions of the first test, or of its first failing input, passed under a similar load, so there is no deterministic test. Both limits are unchanged.
  `scripts/test` now runs the fault tests after its builds instead of beside them, which avoids the trigger and does not fix the server.
- **Later:** it [did not recur](../slow-machines.md#two-known-issues-that-did-not-recur), and is no longer listed as a known issue.
