# One Ctrl-C both ended a volume's command and interrupted the last sync

- **Found by** the tester of [the forwarding of Ctrl-C](volume-repeated-ctrl-c.md), a model, in 9 of 2,200 runs on a saturated host.
- **Symptom:** `volume run` exited with 1, and did not store the changes after the command's last sync.
- **Cause:** the terminal signals the whole group. The handler runs on any thread of the supervisor, which can therefore learn of the command's end first. It took the late signal for a request to give up.
- **Fix:** the last sync continues for 5 s after the first signal that arrives during it. A second one ends it at once.
- **Rejected:** draining the pending signals, because a preempted handler has not reported its signal yet. Ignoring only an instance's first signal misses a command that ends at its second Ctrl-C.
- **Cost:** in an outage, one signal ends the last sync 5 s later than before.
- **Test:** `last_sync_outlasts_the_signal_that_has_ended_the_command`. The tester's script had no interrupted sync in 900 runs.
- **Also,** in 2 of those runs: the signal ended the command before the guard had attached to it, and the error was `cannot trace the command`. The guard returns the exit code of such a command
  (`command_that_has_ended_before_the_attach_has_its_exit_code`).
