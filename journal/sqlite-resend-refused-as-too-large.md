# SQLite reported `SQLITE_FULL` for a stored commit

Found by the tester of the connectors, a model.

**Symptom.** The response was lost, and the next owner had a lower `max_commit_size`.

**Cause.** A server checks the size before it recognizes a resend, and the VFS took every `too_large` for "not stored".

**Fix.** After `too_large`, the VFS opens an epoch, whose durable LSN settles the outcome. If that fails, the result is `SQLITE_IOERR_FSYNC`.
The Rust and Python writers already document `too_large` as "may be stored".

**Cost.** One request for each commit that a server refuses as too large.

**Test.** `requests::a_stored_commit_is_not_denied_by_the_size_limit_of_the_next_server`.
