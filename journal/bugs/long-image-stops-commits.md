# Small writes to sparse pages stopped a database's commits

- **Found by** an earlier test of extreme inputs, and shown by the tester of known bugs, a model.
- **Cause:** the first image of a sparse partition is one job of about a minute. Pacing depended only on the read depth, which reached its limit long before that job ended.
- **Fix:** from two thirds of the limit on, and once a step of compaction has taken 5 s, the rate is at most the remaining read depth, in bytes, over eight times
  the step's duration. The remaining depth then falls ever more slowly.
- **Not tried:** publishing that image in page ranges, which would also keep the rate higher.
- **Cost:** a sender is slower during a long step than it was before it stopped. A compaction that is stuck for good still stops commits in the end.
- **Test:** `a_long_compaction_slows_a_sender_down_without_stopping_it`.

## Three senders still stopped

- **Found by** a tester of the fixes, a model: three sparse databases on a server with 256 MiB got no commit for about 150 s.
- **Cause:** merges already kept the read depth near its limit, so the long step began with no depth left to spread.
- **Fix:** pacing is unchanged up to the limit. Beyond it commits are admitted at the lowest paced rate, and the remaining depth of a long step is counted to twice the limit, where they stop.
- **Rejected:** admitting beyond the limit only during a long step. Commits would stop during the short merges that follow it.
- **Cost:** a read of such a database may search up to 96 files, not 48.
- **Test:** `a_long_compaction_that_begins_near_the_read_depth_limit_does_not_stop_a_sender`.
