# After a rollback, the object server of 0.4.0 accepted an older copy

- **Found by** the tester of upgrades, a model.
- **Symptom:** after an upgrade and a rollback, the object server ran on an older copy, took 42 writes of an unconfirmed node, and was restarted. It then accepted the running nodes, and the durable LSN fell from 9 to 1.
- **Cause:** a regression of [the random skip](older-copy-with-a-clock-behind.md). Each start put the write sequence up to 12.7 days ahead of the clock. Release 0.4.0 skips only to the current time, so it skipped nothing.
- **Fix:** the skip ends at the current time, unless the sequence has already reached that. With a right clock, each start then skips a random distance or does exactly what 0.4.0 does. With a clock that is behind the sequence, it is random as before.
- **Rejected:** a small random distance beyond the time, which a few million writes would cross. A random part of the distance to the time, which is only seconds after a quick restart.
- **Cost:** a directory of 0.4.0 has its sequence near the clock. A copy of it reuses a missing number if its wrong clock, when it starts, is behind that number by fewer microseconds than it then takes writes.
- **Open:** a second tester, a model, showed that one start with a clock 60 s behind brings the fault back. That start and each later one skip the whole random distance, and a rollback has the old fault until the clock has caught up.
  Such a process must skip an unpredictable distance, and does not know the right time, which may be just above its sequence. So every skip can pass it, and 0.4.0 cannot be changed.
  A smaller distance would shorten the fault, but make this release reuse missing numbers more often. It was not built. The expected failure is `start_with_a_slow_clock_leaves_the_sequence_behind_the_right_time`.
- **Second attempt, with format level 5:** once the cluster is finalized, the directory gets a file that every earlier release refuses, and the skip ignores the clock. That closes this fault and the cost above for finalized clusters.
  The real 0.5.0 executable exits on such a directory with `format version 2 is not 1`.
- **Still open before the finalization,** where 0.5.0 must open the directory and 0.4.0 must not. These designs failed on paper:

  | Design | Why it fails |
  |---|---|
  | A higher file version at once | 0.5.0 refuses it too. |
  | A state that only 0.4.0 refuses | The starts of the two releases differ only in that 0.5.0 removes `*.new` files and duplicates. A `skipped-sequences` that is a link to such a file does stop only 0.4.0. But 0.5.0 then loses the skipped ranges, so a rollback during an outage on an older copy would accept that copy. That is more likely than the fault itself. |
  | A gap of 2^20 numbers after each write | It protects the copies from before the rollback, but keeps the sequence ahead of the clock for ever, so 0.4.0 then accepts the copies of its own time. |
  | No skip with a slow clock, and a durable record of the numbers that no node has received | An idle node ends that record, and a busy one that returns later is then accepted. It is weaker than 0.5.0. |
  | The time of the signed request as a second clock | The first request can come from the same machine. |
  | A run id beside the sequence | It is complete only if the nodes send it, and those of 0.5.0 do not. It would weaken the mixed cluster, which is the only case left. |

- **Tests:** `sequence_of_an_earlier_release_stays_behind_the_clock`, `finalization_excludes_earlier_releases_and_ends_the_use_of_the_clock`.
