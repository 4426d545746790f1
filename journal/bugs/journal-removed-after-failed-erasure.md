# A log server removed a journal file whose erasure had failed

- **Found by** the tester of the request record, a model.
- **Symptom:** after a shortage of descriptors, journal files with purged commits had been removed without an overwrite.
- **Cause:** the removal followed a second attempt, whatever its result.
- **Fix:** the file stays, and the overwrite is repeated. Only a full disk does not prevent the removal, because it fails no more than the extension of a truncated file.
- **Cost:** a file that the device never overwrites stays until an operator removes it. The warning names it. A drain ends with that failure instead of waiting, which the tester of this fix, a model, found missing.
- **Tests:** `a_file_that_cannot_be_overwritten_is_kept_until_it_can`, `a_journal_file_that_cannot_be_erased_does_not_block_a_drain`.
