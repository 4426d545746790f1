# A log that could not be sealed kept expired and purged data

- **Found by** a tester who reviewed the erasure fixes, a model, as a lead: the erasure of former logs took `Corrupt` for a success. The test below confirmed it.
- **Symptom:** a database moved away, its former owner crashed, and the header of that log was lost. `db compact` and a purge then succeeded, while a pack of that log kept the data.
- **Cause:** only sealed logs were erased. The [earlier fix](damaged-database-blocks-log-erasure.md) relied on `data_corrupt` for the log's databases, but one that has moved away does not need the log.
- **Fix:** an ended log is also erased if its seal fails with `Corrupt`. The manifest alone decides that a stream has ended, and a sealer reads only indexes, which the erasure does not change.
- **Rejected:** failing the compaction. No record says whose runs such a log has, so one lost header would fail the compactions of all databases that have ever moved.
- **Cost:** such a log is downloaded every 45 s until `cluster recover`, like a sealed log with damage.
- **Limit:** an object whose own index is corrupt stays whole, and log servers keep the tail of such a log for its recovery. The expected failure `a_purge_erases_a_pack_with_a_corrupt_index_in_the_log_of_a_crashed_server` shows the first.
- **Ruled out:** the same tester noted that `erased_id_suffixes` never shrinks. It holds at most 65,536 values of 2 bytes, and a false match only costs a compaction two checkpoints on that server.
  Forgetting a value would bring back [a compaction that succeeds too early](compaction-ignored-former-logs.md).
- **Test:** `a_compaction_and_a_purge_erase_a_former_log_that_cannot_be_sealed`. It also puts the header back, or recovers without it, and reads the log's other database.
