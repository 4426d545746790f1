# A server on a saturated host outlived SIGTERM by a minute

- **Found by** the tester of overload, a model, who confirmed the suspicion in [saturated-host.md](saturated-host.md).
- **Symptom:** with 32 busy loops per CPU, the process existed 60 s after SIGTERM, although it had logged its last step. Only one runnable `populate` thread was left.
- **Cause:** those threads had the policy `SCHED_IDLE`, with a 340th of a normal thread's weight. A process exits, or replaces its image, only once each thread has run. The shutdown waited just 500 ms for them, so one of them also had to free all memory.
- **Fix:** they have the nice value 10, which is 37 times that weight, and the exit joins them. To stay out of the workers' way, they have the policy `SCHED_BATCH`, which preempts nobody, and yield after each huge page.
- **Rejected:** returning to the normal policy at the exit, which an unprivileged process may not be allowed to do.
- **Cost:** while memory is being faulted in, a busy CPU gives these threads up to a tenth of its time each. The priorities of flushes, compactions and reads are unchanged.
- **Test:** `no_thread_of_a_server_has_a_priority_at_which_a_saturated_host_starves_it`.
