# `db compact` erased nothing after a failover and a move

- **Found by** the operations tester, a model.
- **Symptom:** within 10 s of the failover, the command succeeded at once and left expired data.
- **Cause:** a release stores the rest of the period for resending holds as a hold, but the command waited only for the period of its own attachment.
- **Fix:** an attach notes the end of that hold if it is at most 12 s away, and the command waits for it.
- **Failed:** deciding this at each command also made it wait in the last seconds of every undelete's hold, which has the same id. Two tests of undeletes showed that.
- **Cost:** up to 13 s for that command, after such a move or after one at the end of an undelete's hold.
- **Test:** `a_move_does_not_end_the_period_for_resending_a_hold`. It used a compaction to observe the period, and now forces an expiry with a second move. It checks the held LSN then, and `oldest_lsn` while a compaction waits and after it.
