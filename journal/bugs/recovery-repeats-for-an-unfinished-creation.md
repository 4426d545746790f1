# Each recovery salvaged a log again after it had discarded an unfinished creation

- **Found by** a long run of the simulation: `recovery` seed 93002766 at commit 3f3ef061.
- **Symptom:** a second `cluster recover` on an older main bucket changed the store, and reported the same possible losses as the first.
- **Cause:** the older catalog had a database whose creation was unfinished, and a damaged log had its later commits. The recovery discarded them, but also counted the database as one with an unusable manifest,
  which may be put back. It therefore marked the salvage as unfinished. The next run rebuilt the log from all its objects, and found the discarded entries of every database again.
- **Fix:** a database whose entries are all discarded needs none of them, so it keeps no salvage unfinished and gets no record of unreported damage.
- **Test:** `one_recovery_discards_the_entries_of_an_unfinished_creation`. The seed failed unchanged before the fix, and passes with it.
