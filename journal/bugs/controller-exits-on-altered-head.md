# A starting controller exited on a head that the leader was about to repair

- **Found by** a model that reviewed the handling of altered uploads.
- **Cause:** on a store that verifies no digest, an altered head stays until its writer replaces it. A running standby waited for that, but a starting one took its first read for permanent damage.
- **Fix:** it exits only after 10 further reads, the time in which a leader must write the head.
- **Cost:** real damage is reported 2.5 s later.
- **Test:** `a_starting_controller_waits_for_the_repair_of_an_altered_head`.
