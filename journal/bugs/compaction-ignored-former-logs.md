# A compaction did not wait for the logs of former owners

- **Found by** the author of [the previous fix](log-keeps-data-after-compaction-or-move.md), a model.
- **Symptom:** `db compact` returned directly after a move, while the source's log had expired data for up to 20 s. After a crash it stayed for up to 45 s, if another database kept the log from being trimmed.
- **Cause:** only the current owner's log was erased on request.
- **Fix:** the owner asks the controller. That asks every other running server, which erases its log if that has a run of the database or may ever have had one.
  The controller then overwrites the database's runs in the sealed logs.
- **Rejected:** a list of former owners in the manifest, which would need a rule for its pruning. A wait of 20 s, which proves nothing and would delay every such compaction.
- **What failed:** a tester of the first version, a model, found three faults.
  - The owner asked only within 60 s of its attach, and a former owner remembered a release for 30 s. Both times passed in an outage, and the compaction then succeeded. It now always asks, and a log keeps 16 bits of each released id.
  - Beside a leader of release 0.4.0, the standby's `unavailable` hid that the request was unknown. The owner now looks for that refusal in the message, and a leader returns its own failure as a result.
  - Each compaction downloaded every sealed log: 5 GiB for 60 of them. Concurrent ones now share a pass.
- **Cost:** a compaction of a database with expired versions and an earlier attachment fails retryably while the controller or a server that is not yet `down` is unreachable, or an ended log waits for its log servers.
  It reads the sealed logs that are not trimmed. Nodes of release 0.4.0 lack both requests, and erase their logs later, as before.
- **Tests:** `a_compaction_directly_after_a_move_erases_the_log_of_the_former_owner`, `a_compaction_after_a_failover_erases_a_log_that_a_damaged_database_keeps`,
  `a_compaction_fails_without_a_controller_only_if_the_database_has_a_former_owner`, `a_compaction_fails_for_as_long_as_a_former_owner_cannot_erase_its_log`, `concurrent_compactions_share_their_passes_over_a_sealed_log`,
  and `the_commands_of_this_release_work_in_a_mixed_cluster`.
