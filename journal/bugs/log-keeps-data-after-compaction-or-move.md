# The log kept data after a compaction had returned, and in a former owner

- **Found by** the tester of durability, a model.
- **Symptom:** `db compact` promises erasure at once, but its data stayed in the log for 20 s. After a move or a recoverable deletion, compacted or purged data stayed in the former owner's log for 90 s.
- **Cause:** a compaction only requested the rewrite of shared packs, and only the current owner got that request.
- **Fix:** a compaction waits until its server's log has no flushed commit of the database. A release requests the rewrite itself, because it cannot know what the next owner will erase.
- **Rejected:** an immediate rewrite at each release. A drain or frequent evictions would copy the whole log continuously.
- **Regression:** the tester of this fix, a model, found that a compaction waited forever while deletions in the log failed. It returns their error (`a_compaction_reports_a_failure_to_delete_log_objects`).
- **Cost:** a compaction with expired versions adds two checkpoints and a merge. While databases are released, packs with covered runs are rewritten every 10 s instead of 90 s.
- **Tests:** `a_compaction_returns_only_once_the_log_has_no_expired_content`, `purged_content_promptly_leaves_the_log_of_a_former_owner`.
- **Later:** a compaction also [waits for the logs of former owners](compaction-ignored-former-logs.md).
