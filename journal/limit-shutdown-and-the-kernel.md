# What a shutdown cannot take back from the kernel

A model checked the three limits of [P3 and P4](../docs/reference/guarantees.md) that remain. A process can remove none of them.

- **An operation in the kernel or on the network.** Linux cannot cancel a blocked file system call, and S3 cannot withdraw a request. A request that is lost and one that lands after
  31 s look the same for 30 s. Waiting breaks P4 in the first history, and returning lets the second complete late. So the shutdown returns, no task starts anything further, and a late
  operation can affect only a private file or an unlisted object (`frozen_disk_starts_nothing_but_cleanup_after_a_shutdown`, `an_upload_that_lands_long_after_a_failover_is_reclaimed`).
- **A frozen file system.** The server releases its databases, closes its port and calls `exit` in time. Linux reports the exit only when all threads have ended, and even SIGKILL does not end
  a wait for the thaw, as [measured](remaining-caveats.md#the-exit-of-a-process-on-a-frozen-file-system).
- **More than 256 stuck tasks.** A thread in a loop or a blocking call cannot be ended apart from its process, so each such task costs one thread for good. Every number of threads is finite,
  and one more stuck task exhausts it. R5 concerns one stuck task (`stuck_tasks_stop_neither_the_tasks_that_they_woke_nor_timers`). A task that waits for the store or the cache disk holds no thread of an executor.
