# A damaged database keeps other databases' purged commits in a sealed log

- **Found by** a tester who reviewed the erasure fixes, a model.
- **Symptom:** after a crash and damage to one manifest, the page of another, purged database was still in a segment 100 s after the purge.
- **Cause:** a sealed log is trimmed as a whole, once every database in it is covered.
- **Fix:** after 45 s the controller overwrites, in each segment and pack, the runs of every stream whose generation has ended in its manifest. The trim deletes by the same condition.
  No key, size, index or byte of another stream changes, so all evidence of the log's length stays, and a corrupt run of the damaged database is no obstacle.
  An object is replaced by CAS, after two equal downloads. The pass is repeated only when the set of uncovered databases changes.
- **Cost:** a download of the log for each pass. If the manifest of an erased database is lost too, `cluster recover` takes the zeros for damage: it salvages the log, and
  reports a possible loss although it keeps every commit.
- **A damaged log** has no list of its databases, so its pass is repeated every 45 s (`purged_database_is_erased_from_a_log_that_lacks_a_segment`). An object whose own index is corrupt stays whole,
  because nothing says whose bytes it has. A log that cannot be sealed was not changed, until [a later fix](unsealable-log-kept-erased-data.md).
- **Tried and reverted:** after 45 s the controller copied the damaged databases' entries into a final checkpoint, and deleted the other objects.
  A tester, a model, found two losses. The deleted segments and watermarks were the proof of the log's length, so an older header then emptied the log without an error.
  And `cluster recover` no longer joined a restored segment with the commits after it. The copy was also impossible if one of the entries was corrupt.
  Both losses have the same cause: recovery from damage uses objects that an intact log does not need.
- **Tests:** `damaged_database_delays_no_erasure_of_others_from_a_sealed_log`, `recovery_after_an_erasure_in_a_sealed_log_loses_no_commit`. `older_header_loses_no_commit_of_a_damaged_database` shows the first loss.
