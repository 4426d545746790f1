# `wait_until_durable` returned after a failed `commit_stream`

Found by the tester of the clients, a model.

**Symptom.** The stream failed with a retryable error, for which the guide says to wait. The wait returned, with nothing stored.

**Cause.** `submitted_lsn` advanced only on success, so the wait was for the previous commit.

**Fix.** It advances when the call starts. After an error or a cancellation, a wait for that LSN and any submission get an error that is not retryable.
Earlier commits are still sent, and leaving a Python `with` block waits for those alone. The first error keeps its code, as P4 requires.

**Cost.** A commit during a stream gets `lsn_conflict` instead of `unavailable`.

**Tests.** `streaming::cancelled_stream_is_not_reported_as_durable`, and `test_failed_stream_is_not_reported_as_durable` in Python.
