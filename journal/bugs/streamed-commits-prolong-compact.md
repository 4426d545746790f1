# `db compact` did not return while streamed commits continued

- **Found by** the access tester, a model.
- **Cause:** a requested compaction ran until no job was left. Each streamed commit adds one, the rewrite of its commit table, which also went before all others.
- **Fix:** it plans jobs only for deltas that start below the LSN at which it was requested, and only the images that erase data. Background compaction takes turns with it.
- **Cost:** none.
- **Test:** `a_requested_compaction_ends_although_streamed_commits_continue`.
