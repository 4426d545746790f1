# A commit with an unknown outcome was stored after the next write transaction had started

Found by the tester of the clients, a model.

**Symptom.** One connection got `SQLITE_IOERR_FSYNC` on a slow link. Another of the process, which had been waiting for the write lock, did not see the commit under that lock. It was stored afterwards.

**Cause.** The waiting request named the process's epoch, so its grant opened none. The check for a commit in flight looked at the process's record of that epoch, which the failure had just removed.

**Fix.** A grant that has reused an epoch is requested again if the process no longer has that epoch.

**Cost.** One more round trip for a writer that was waiting during a failed commit.

**Test.** `commit_outcomes::a_writer_that_was_waiting_settles_a_commit_with_an_unknown_outcome`.
A first version made the commit fail with a read token, and passed without the fix: the lock then expired, which also removes its process's waiters from the queue.
