# Three ways to serve from an older copy without accepting it

An independent test of the [witness rule](../witnesses.md) found these on real processes. The rule itself held. Each fault was in a part that bypasses or feeds it.

## `cluster recover` overruled vetoes

- **Symptom:** three log servers vetoed an older copy. `cluster recover` printed "No damage was found", and the cluster then served LSN 1 after it had acknowledged LSN 2.
- **Cause:** the command confirmed waiting log servers to get their segments. As running nodes, they confirmed all others. A consistent copy has no damage to report.
- **Fix:** the command fails while a log server waits, unless it has `--accept-store`. Confirming only after a finding was rejected: a copy without its catalog head lost the same commit, with "possible loss: 0".
- **Test:** `a_recovery_overrules_no_veto_without_an_acceptance`.

## `cluster init` confirmed an incomplete copy

- **Symptom:** on a copy in key order that ended before `logs/`, the command printed "already exists", and a page server with an empty disk served LSN 1 instead of 2.
- **Cause:** the absence of logs was taken as proof of a new store.
- **Fix:** it confirms only a store without a catalog, databases and logs, by the check that guards the creation of a marker.
- **Test:** `cluster_init_confirms_no_incomplete_copy`.

## Waiting nodes hid the writes that a snapshot lacked

- **Symptom:** log servers vetoed a snapshot of the object server's directory, made while no controller ran. After 25 s and a restart of all processes, they confirmed it.
- **Cause:** the object server skipped to new sequence numbers only at the first request of a confirmed node. Verdicts used the missing numbers before that, and the next process counted them.
- **Fix:** it skips before the first request of any client.
- **Test:** `writes_of_unconfirmed_nodes_hide_no_missing_write_after_a_restart`.

## Not changed

Log servers did not confirm the original store 20 s after two page servers had been killed during their start, once all page servers had lost their disks.
Those two logs were open, unregistered and not replicated. A copy looks the same if such a process has gone on to acknowledge commits, so the wait is necessary.
