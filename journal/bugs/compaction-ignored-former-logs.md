# A compaction did not wait for the logs of former owners

- **Found by** the author of [the previous fix](log-keeps-data-after-compaction-or-move.md), a model.
- **Symptom:** `db compact` returned directly after a move, while the source's log had expired data for up to 20 s. After a crash it stayed for up to 45 s, if another database kept the log from being trimmed.
- **Cause:** only the current owner's log was erased on request.
- **Fix:** within 60 s of its attach, the owner asks the controller. That asks every other running server, which erases its log if that has a run of the database or a recent request for its erasure.
  The controller then overwrites the database's runs in the sealed logs.
- **Rejected:** a list of former owners in the manifest, which would need a rule for its pruning. A wait of 20 s, which proves nothing and would delay every such compaction.
- **Cost:** that compaction fails retryably while the controller or a server that is not yet `down` is unreachable, and reads the sealed logs that are not trimmed. A database without expired versions, or with its first attachment, sends no request.
  Nodes of release 0.4.0 lack both requests, and erase their logs later, as before.
- **Tests:** `a_compaction_directly_after_a_move_erases_the_log_of_the_former_owner`, `a_compaction_after_a_failover_erases_a_log_that_a_damaged_database_keeps`,
  and `a_compaction_needs_no_controller_unless_an_earlier_attachment_has_just_ended`.
