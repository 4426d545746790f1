# A delayed write of a log server's record made a log unsealable

- **Found by** the log tester, a model.
- **Symptom:** all members ran, but the sealer kept connecting to the former address of one.
- **Cause:** the record was written without a condition, and again only when the state changed. A page server's record of its store location had the same kind
  of PUT.
- **Fix:** both are written by CAS. A log server also compares its record every 5 s.
- **Cost:** one GET before each write of the record, and one every 5 s while idle.
- **Tests:** `delayed_write_does_not_replace_the_record_of_a_later_process` (for both records), `idle_log_server_writes_its_record_only_if_that_is_lost`.
