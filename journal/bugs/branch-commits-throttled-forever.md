# A branch of a database with a compaction backlog never accepted a commit

- **Found by** the storage engine tester, a model.
- **Cause:** an image was planned at the start of the oldest recent delta, and only if that LSN was retained. An inherited recent delta starts below the branch's
  oldest version. It was not merged either, since that takes four runs, and throttling prevented the fourth.
- **Fix:** the image is planned at `oldest_lsn` if that is higher. Forcing the merge instead would rewrite partitions that need no compaction.
- **Cost:** such an image also reads the recent deltas.
- **Test:** `a_branch_that_inherits_a_backlog_and_a_recent_delta_accepts_commits`.
