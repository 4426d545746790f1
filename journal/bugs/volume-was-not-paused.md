# A fenced volume still answered in three cases

- **Found by** a tester of volumes, a model.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| In a container without `CAP_KILL`, a fenced PostgreSQL returned old rows. | Both watchdogs ignored `EPERM`. | With `CAP_SETUID` but without `CAP_KILL`, the start is refused. That also covers a command that changes its user itself. | `start_is_refused_if_the_command_could_become_a_user_that_cannot_be_paused` |
| So did its backends after `kill -STOP %1`. | Both watchdogs were in the job's process group, and the backends were not. | The guard has its own session. | `guard_pauses_the_other_sessions_of_a_job_that_a_signal_has_stopped` |
| An outside process read old pages with `sendfile` or a writable descriptor if the command had mapped the file. | `POSIX_FADV_DONTNEED` spares mapped pages. | At the end of the lease, the guard also opens each such file once without `FOPEN_KEEP_CACHE`, which unmaps them. | `mappings_of_the_command_give_no_answer_to_other_processes_after_the_lease` |

- **Rejected:** a process group of its own for the guard. Its end could then orphan the job's group, and the kernel would send `SIGHUP` to the caller's script.
- **Left:** that open needs a running supervisor, and stops at the first page with a pending request. The kernel drops no such page either. Plain reads through a read-only descriptor never use the cache.
