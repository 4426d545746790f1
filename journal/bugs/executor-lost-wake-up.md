# A lost wake-up stopped all housekeeping

- **Found by** the tester who checks the record of requests, a model.
- **Symptom:** after CPU contention, nothing was flushed, and every commit got `throttled` until some request started a task.
- **Cause:** a task that yields on a service worker wakes nobody, since that worker is about to be free. If its thread had been replaced meanwhile, the thread exited, and its successor stayed parked.
- **Fix:** a replaced thread wakes a service worker if a task is queued.
- **Test:** `task_that_yields_after_the_replacement_of_its_thread_runs_again`.
