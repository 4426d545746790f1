# A momentary thread limit ended the controller and a server's log check

- **Found by** the tester of outside services, a model.
- **Symptom:** with `pthread_create` failing for 3 s, the controller exited, and a page server kept serving a purged database.
- **Cause:** tokio's blocking pool panics if it has no thread and cannot start one, and nobody noticed the end of the server's task.
- **Fix:** name lookups and the log server's file operations start their threads themselves, and treat a failure as an error. A page server restarts if its
  heartbeat task or its store monitor ends.
- **Cost:** a thread per lookup and per background file operation of a log server.
- **Remains:** the S3 library resolves the name of a credential service in the blocking pool.
- **Tests:** `failure_to_start_a_thread_gives_the_previous_addresses_or_an_error`. The restart and the log server have none.
