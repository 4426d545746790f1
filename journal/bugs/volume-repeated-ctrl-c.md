# Ctrl-C reached a volume's command twice

- **Found by** [a tester of volumes](volume-changed-its-command-in-plain-use.md), a model.
- **Symptom:** a second `SIGINT` could interrupt the command's cleanup.
- **Cause:** the terminal signals the whole foreground group, and the supervisor forwarded its own copy.
- **Fix:** a `SIGINT` or `SIGQUIT` with `SI_KERNEL` comes from a key, so it is forwarded only if the command has left the job's process group.
- **Open:** `kill` of the group. Its `siginfo` equals that of a `kill` of the process. The tracer sees no signal that a process takes with `sigwait`. A third process in the group could tell the two apart,
  but a signal to it alone would make the supervisor drop the next one, and a lost `SIGTERM` is worse than a repeated one. The guide now signals the process.
- **Cost:** none.
- **Test:** `key_of_the_terminal_reaches_the_command_once`.
- **Follow-up, found by the tester of this fix, a model:** the first version tested any descendant, so a helper in the group kept the signal from a command outside it. The test has that case.
- **Later,** from the same tester: [one Ctrl-C could also interrupt the last sync](volume-ctrl-c-interrupted-the-last-sync.md).
