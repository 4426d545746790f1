# Uncached reads barely progressed under CPU contention

- **Found by** the tester of overload, a model.
- **Symptom:** 1,000 evicted databases each read 40 pages beside 12 busy loops on 3 CPUs. 20 to 80 reads finished in 60 s.
- **Cause,** from the server's metrics. The low weight of downloads was not it.
  1. Each missing block had a task, which then asked for a permit of `store_reads`. About 3,000 tasks were queued, nine in ten were refused, and those with a permit waited behind them. The server made 50 requests per second.
  2. A read needs about 14 requests, and the overload refused each alike. Nearly every read used some and then failed.
  3. A refusal shrank a read to one page at a time for good. Its pages then shared no request, which made it eight times as costly.
- **Fix:** the permit precedes the task. A read is refused at its first permit, which it seeks for one page. Once admitted, it waits up to 3 s for each further one, and its window grows again.
- **What failed:** a higher priority for downloads gave 205 reads. The first change alone gave 187, with five times the requests. Admission with waits of 1 s, and a window that stayed small, gave 196 on a debug build.
  Release 0.3.0 has the same faults: on the same busy host it finished 302.
- **Cost:** a reactor decodes the blocks of a shared window. An admitted read can be refused after 3 s instead of 50 ms.
- **Tests:** `uncached_reads_start_no_more_tasks_than_they_have_permits` (800 tasks for 32 permits without the fix), `an_overload_of_the_store_refuses_reads_before_they_have_used_it` (a tenth of the capacity without it).
