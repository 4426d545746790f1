# A change from an unlimited retention repeated the minute after an undelete

- **Found by** seed 98003657 of the simulation's `backups` profile, one of 55,000: a pack had "expired" data 45 s after a compaction.
- **Wrong guesses:** a fault of the log's erasure, and the hold of an interrupted backup. The trace of store requests showed that the compaction had sent none, and the manifest had `oldest_lsn` 0 and one hold, with the id of the undelete.
- **Cause:** the manifest does not store the time of an undelete, so each change of the retention derives it from the end of that hold. With an unlimited retention it used the current time instead.
  A retention of 1 s, set 59 s after the undelete, therefore kept all history for another 60 s. Nothing had expired, so nothing leaked, but the manual promises one new retention.
- **Fix:** the end of the hold also shows whether the retention was unlimited at the undelete or became so later, and the ordinary formula applies to both.
- **Rejected:** storing the time. It would need a format level, and the derivation would have to stay for older manifests.
- **Limit:** after two reductions from more than a minute, the derived time is that of the first reduction, so the hold can last up to a minute beyond it.
- **Test:** `a_late_change_from_an_unlimited_retention_does_not_repeat_the_minute_after_an_undelete`. The seed passes with this change alone.
