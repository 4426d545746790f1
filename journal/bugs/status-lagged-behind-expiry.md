# The status named a version that reads had already refused

- **Found by** `thread_races`, which was then [changed to accept it](../data-path-test.md).
- **Symptom:** a read got `lsn_expired` just before the status had the new `oldest_lsn`.
- **Cause:** reads use the view, and the status used the committed manifest, which is published later.
- **Fix:** the status takes `oldest_lsn` from the view. `thread_races` has its original check again.
- **Cost:** none.
- **Test:** `the_status_has_the_new_oldest_lsn_once_a_read_is_refused`.
