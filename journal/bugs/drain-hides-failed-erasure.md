# `node drain` reported plain success after a failed erasure

- **Found by** the tester of the operator's tools, a model.
- **Symptom:** a log server could not overwrite a journal file. The command printed that it was drained, and exited with 0, while the file had a commit.
- **Cause:** the drain [ends with that failure](journal-removed-after-failed-erasure.md), but the command ignored the field.
- **Fix:** the result has `has_unerased_commits`, for which the command prints the cause and exits with 1. Other failures, such as a full disk that has been erased, are no error.
- **Test:** `a_journal_file_that_cannot_be_erased_does_not_block_a_drain` checks the field.
