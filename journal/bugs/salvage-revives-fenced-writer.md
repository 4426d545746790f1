# A salvage revived a fenced writer

- **Found by** the second tester of the operator's tools, a model, by reading the code.
- **Symptom:** after the loss of a log, a writer that had been fenced could commit again.
- **Cause:** the epoch that had fenced it was only in the log.
- **Fix:** the salvage appends a new epoch for every database that the log's process owned. An epoch cannot follow a part of a commit, so a first pass
  finds the last whole one.
- **Cost:** a damaged log is read once more, and writers that had lost nothing must open again too.
- **Test:** `a_writer_stays_fenced_if_the_log_with_the_later_epoch_is_lost`.
