# Preempted tasks starved, and a saturated server exited late

- **Found by** the tester who checks the record of requests, a model (the exit), and in the metrics of a server with 4,500 busy databases (the rest).
- **Symptom:** with 1,000 databases and 32 busy loops per CPU, a server ended 36 to 39 s after SIGTERM. On a saturated server, housekeeping checked 5 to 40 attachments per second instead of 2,500.
- **Cause:** the executor took wall time for work. A preempted poll was charged 10 ms or more, and its thread got nice 10; the last thread of a process frees its memory. Housekeeping also had the share of one database among hundreds.
- **Fix:** a long poll is charged its CPU time, and a replaced thread loses its priority only by using CPU time. Housekeeping's share grows with the queue. The threads that populate memory stop when the shutdown begins.
- **Result,** in single runs on a busy host: the exit took 29.4 s, of which the shutdown's own timeouts allow 28.5. Housekeeping checked 135 to 480 attachments per second.
- **Cost:** one system call each time a worker turns to the run queue.
- **Tests:** `task_is_not_charged_for_the_time_in_which_its_thread_did_not_run`, `replaced_thread_loses_its_priority_only_by_using_cpu_time`, `tasks_of_the_server_keep_their_share_of_a_long_run_queue`.
