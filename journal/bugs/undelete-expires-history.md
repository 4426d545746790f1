# An undelete expired history and dropped version holds

- **Found by** the storage engine tester, the history tester and the tester who followed leads, all models.
- **Symptom:** a database that was deleted for longer than its retention came back with only its last version. A held version expired even after an immediate undelete.
- **Cause:** the new manifest had the old commit times and no holds, and the first attach expired history against the present time.
- **Fix:** the new manifest has the old holds, and one more on `oldest_lsn` for one retention, at least a minute. That hold has a reserved id. A lower retention
  shortens it and `expire_versions` raises it, so it never blocks an operator who wants data erased.
- **Failed:** the hold started at the earlier of the controller's two clocks, so one that was behind voided it. The operations tester, a model, found that. It starts at the later one.
- **Failed:** any change of the retention shortened the hold, so a higher one below a minute ended it early. A tester of the fixes, a model, found that. A higher one now extends it.
- **Failed:** a retention that went from 8 s to an hour or to unlimited, and then to 9 s, counted as lowered and ended the minute. Another tester, a model, found that.
  No retention ends the minute now. Its start is derived from the hold's end, so after several changes the hold can last up to a minute longer.
- **Rejected:** subtracting the time spent deleted from the cutoff needs a new manifest field.
- **Cost:** history can last up to one retention longer. A hold does not record its token, so those of earlier tokens are kept too, for at most 24 hours.
- **Tests:** `history_expires_one_retention_after_an_undelete_unless_the_operator_ends_it`, `an_undeleted_database_keeps_its_version_holds`,
  `an_undelete_keeps_the_history_although_the_clock_of_the_store_is_behind`, `a_higher_retention_does_not_shorten_the_minute_after_an_undelete`.

A database without a retention at first got no hold, so setting one ended the minute. A tester of the fixes, a model, found that, and
`no_sequence_of_retentions_shortens_the_minute_after_an_undelete` now also starts without one.

**Open.** A tester of the fix, a model, found that release 0.2.0 takes the undelete's reserved hold for an ordinary one after a rollback, and refuses `expire_versions`
until it ends. That release uses one test, `expiration_time > now`, both for keeping history and for this refusal, so no stored hold gives the first without the second.
A short hold that only this release renews, or one that 0.2.0 takes for expired, would let it erase the undeleted history. A raised retention would stay raised forever. The refusal is the only outcome that loses nothing. The scenario `undelete_hold_after_rollback` is expected to fail.

One design needs no hold: the undelete could raise the durability delay of its layers, which that release applies to the retention but not to `expire_versions`. It was rejected, from reading.
A file has one delay and merges spread it, so below level 3 later commits would be erased late by up to the time spent deleted, in every cluster and without a rollback.
