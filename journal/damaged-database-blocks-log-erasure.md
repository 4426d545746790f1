# A damaged database keeps other databases' purged commits in a sealed log

- **Found by** a tester who reviewed the erasure fixes, a model.
- **Symptom:** after a crash and damage to one manifest, the page of another, purged database was still in a segment 100 s after the purge.
- **Cause:** a sealed log is trimmed as a whole, once every database in it is covered.
- **Not fixed.** Repairing or purging the damaged database ends it.
- **Tried and reverted:** after 45 s the controller copied the damaged databases' entries into a final checkpoint, and deleted the other objects.
  A tester, a model, found two losses. The deleted segments and watermarks were the proof of the log's length, so an older header then emptied the log without an error.
  And `cluster recover` no longer joined a restored segment with the commits after it. The copy was also impossible if one of the entries was corrupt.
  Both losses have the same cause: recovery from damage uses objects that an intact log does not need. So a log with a damaged database stays as it is.
- **Tests:** `damaged_database_delays_no_erasure_of_others_from_a_sealed_log` is an expected failure. `older_header_loses_no_commit_of_a_damaged_database` shows the first loss.
