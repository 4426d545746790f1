# SQLite reported `SQLITE_FULL` for a stored commit

Found by the tester of the connectors, a model.

**Symptom.** The response was lost, and the next owner had a lower `max_commit_size`.

**Cause.** A server checks the size before it recognizes a resend, and the VFS took every `too_large` for "not stored".

**Fix.** After `too_large`, the VFS opens an epoch, whose durable LSN settles the outcome. If that fails, the result is `SQLITE_IOERR_FSYNC`.

**Cost.** One request for each commit that a server refuses as too large.

**Test.** `requests::a_stored_commit_is_not_denied_by_the_size_limit_of_the_next_server`.

## The other clients

By the same tester's reading, HTTP answered a final 413 in that case, and the Rust and Python writers ended with `too_large`.

| Path | Fix |
|---|---|
| `Database::commit`, which HTTP uses | After `too_large` it asks for the status. If the log has reached the commit's LSN, it resends the commit as a stream, which is only compared. |
| Streams | The comparison of a resent stream is limited to 32 GiB, not to `max_commit_size`. |
| `Writer` | After `too_large` it asks for the status, and continues if that acknowledges a commit. |

Each refused commit costs one status request. The tests are in `resent_commits` of the controller's `cluster` tests.
