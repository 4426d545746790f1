# Small writes to sparse pages stopped a database's commits

- **Found by** an earlier test of extreme inputs, and shown by the tester of known bugs, a model.
- **Cause:** the first image of a sparse partition is one job of about a minute. Pacing depended only on the read depth, which reached its limit long before that job ended.
- **Fix:** from two thirds of the limit on, and once a step of compaction has taken 5 s, the rate is at most the remaining read depth, in bytes, over eight times
  the step's duration. The remaining depth then falls ever more slowly.
- **Not tried:** publishing that image in page ranges, which would also keep the rate higher.
- **Cost:** a sender is slower during a long step than it was before it stopped. A compaction that is stuck for good still stops commits in the end.
- **Test:** `a_long_compaction_slows_a_sender_down_without_stopping_it`.
