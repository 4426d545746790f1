# Three faults of `volume run` in plain use

- **Found by** a tester of volumes, a model.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Each buffered write through `io_uring` waited for a commit. | The kernel's workers are threads without a tracer. | The tracer of the thread's process counts. | `write_by_a_worker_of_io_uring_waits_for_no_commit` |
| Under `nohup`, a logout ended the command. | The supervisor's handler replaced the ignored `SIGHUP`, and `exec` resets a handler. | The guard starts with the original setting, which the command inherits. | `command_ignores_a_hangup_only_if_the_supervisor_was_started_so` |
| Without root, a stale mount blocked each start. | `fusermount3` got an unresolved link, or the search for it ended at a directory of `PATH` on the volume. Its result was ignored. | The path is resolved without a request, each directory is tried, and a failure is reported. | `stale_mount_is_removed_without_privileges` |

- **Open:** a signal to the job's process group, such as Ctrl-C, reaches the command twice, because the supervisor also forwards it (`signal_to_the_process_group_reaches_the_command_once`).
  The kernel does not tell a receiver whether its group was the target. A guess from a second receiver would lose the signal of `pkill -f`, and a group of its own would take the terminal from the command.
