# The object server took an older copy for current if its clock was behind

- **Found by** the tester of the core, a model.
- **Symptom:** on an older copy, with a clock 5 minutes behind, 300 writes of another client and a restart, the durable LSN fell from 11 to 1.
- **Cause:** each process skipped its write sequence to the current time, which skipped nothing here. The copy then used the numbers of its missing writes.
- **Fix:** each process skips a random distance of up to 2^40, whatever the clock.
- **Cost:** the sequence ran ahead of the clock, so 0.4.0 skipped nothing after a rollback, until [a later fix](rollback-of-object-server-accepts-older-copy.md).
- **Test:** `copy_reuses_no_sequence_number_that_is_ahead_of_its_clock`.
