# A momentary thread limit ended the controller and a server's log check

- **Found by** the tester of outside services, a model.
- **Symptom:** with `pthread_create` failing for 3 s, the controller exited, and a page server kept serving a purged database.
- **Cause:** tokio's blocking pool panics if it has no thread and cannot start one, and nobody noticed the end of the server's task.
- **Fix:** name lookups and the log server's file operations start their threads themselves, and treat a failure as an error. A page server restarts if its
  heartbeat task or its store monitor ends.
- **Cost:** a thread per lookup and per background file operation of a log server.
- **Overlooked at first:** the S3 library resolved the name of a credential service in that pool, and accepts another resolver. So did the check of `listen` on a controller and a log server.
  The parser of a large HTTP body ran there too, and starts its own thread. The test is `the_name_of_a_service_is_resolved_without_the_blocking_pool`; the other three have none.
- **Tests:** `failure_to_start_a_thread_gives_the_previous_addresses_or_an_error`. The restart and the log server have none.

## During a restart

- **Found by** a tester who reviewed the fixes, a model.
- **Symptom:** a fenced page server exited with "cannot start the log thread" if the limit fell into its restart.
- **Cause:** every failure of a start was final, although a restarted server has already run with the same limits.
- **Fix:** a restarted server that fails with `EAGAIN` executes itself again after 1 s, which also frees the threads that it has created. It retries the log thread
  in place. tokio's panic at the first thread of a pool becomes that error. A first start still reports the limit and exits.
- **Cost:** under a limit that stays, the server logs a warning every second and does not exit.
- **Also:** a host name in `listen` was resolved in tokio's blocking pool, which panics. It now uses the same resolver as connections.
- **Test:** `a_restart_outlasts_a_thread_limit_and_a_first_start_reports_it`.
