# A SIGTERM during the restart of a fenced server was lost

- **Found by** the reviewing tester and the tester of assumptions, a model.
- **Symptom:** the server was `active` 31 s after the signal.
- **Cause:** the handler received the signal after its last poll, and `execve` discarded it.
- **Fix:** after the flush of the log, the server restores the default actions and polls once more. SIGHUP is ignored until the new image has its handlers.
- **Cost:** a signal between that poll and the new handlers kills the process, so its exit status is not 0. It has no attachments then.
- **Test:** `sigterm_during_the_restart_of_a_fenced_server_ends_it`.
