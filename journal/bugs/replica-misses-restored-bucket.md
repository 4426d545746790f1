# A Python replica kept pages that a restore of the bucket had discarded

Found by a tester of the fixes, a model.

**Symptom.** The bucket went back by one commit, and a writer reused that LSN. `read_changes` named only the newer commits' pages, so the cache kept the discarded one.

**Cause.** The server notices this only if the request has the epoch of `after_lsn`. Python could not send it, and Rust did so only in `query_changes`.

**Fix.** A handle remembers the version at which its last result ended, and sends that epoch when a call continues from there. A new parameter would have left existing programs wrong.
A rewind's own call at first replaced that version, as another tester found; it now uses `query_changes`. A new epoch alone ends the server's wait, so the client waits again.

**Cost.** One more request per new epoch during a wait. After more than 1,024 epochs between two calls, the result can name no list.

**Test.** `binding::a_change_feed_notices_a_restored_store_and_waits_through_a_new_epoch`.
