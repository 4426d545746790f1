# Tests that had been weakened

A review of the history between 0.1.0 and 0.2.0, by a model, found tests and workloads that had been relaxed after they failed, or that could not detect what their names promise.

| Test | Weakness | Now |
|---|---|---|
| `extreme_inputs_stay_within_the_memory_limit_and_delay_no_other_database` | It asserted no delay, and omitted the seeds of the two longest. | See below. |
| `extreme_legal_requests_exhaust_no_memory_and_delay_no_other_database` | Its paused clock hides CPU time, yet it was the only evidence cited. | Unchanged. The guarantees also cite the process test. |
| `few-databases` and `skew-within-files` | Their rates were halved. | They have their earlier rates and warm-up. |
| `replicated-log/many-databases` | It had lost its limit on PUTs. | It has the limit. |
| `check_reads` of the disk contract | It retried any refusal for 25 s. | Reads run in rounds. Each must end within 10 s, serve a read, and refuse none before half of the queue timeout. The share of refusals depends on the machine, and has no bound. |
| `excess_reads_are_refused_promptly_and_delay_no_other_database_of_the_connection` | It checked the last 3,000 responses, and no arrival time. | It checks every response, and that the last arrives within 100 ms. |
| The process fault runner | It only purged. | Half of its databases get the recoverable deletion first. |
| `takeover_from_a_busy_owner_finishes_on_a_slow_store` | It covered only a requested move. | Seven kinds of request must end within 30 s. |
| A former owner's refusal of a write lock | It had been deleted. | It is tested on a server whose log is sealed. |
| The stuck-task tests | They kill the controller first. | `stuck_tasks_delay_no_drain_of_a_running_controller` drains 15 stuck tasks, and requires that the source is not failed over and touches none of their files later. |
| `cached_reads_are_served_while_the_uncached_ones_of_their_database_are_refused` | It expected the refusal of request 50 instead of the last. | It requires the last again, which showed that queued reads could wait indefinitely. |

## The delay of extreme inputs

The rule of 20 ms is wall time, which a busy machine exceeds. The test therefore uses the reactor's CPU time during a read of the other database, less the time for which the
observer waited for a CPU. Its plain median would miss one long turn among hundreds of short reads, so each read is weighted by its time. On a debug build that median was at most 12 ms
in one run of the six seeds, and the limit is 100 ms.

With `SLICE_WORK` made unlimited, the first version of this test still passed. The observer connected while the flood began, so a long turn could delay its connection, which is not measured.
The load now starts after the observer's first commit. Seed 0 then had a median of 230 to 1,072 ms in three of four runs, and 4 ms in the fourth.
