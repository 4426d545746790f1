# A revoked token committed after the revocation

- **Found by** the tester of client histories and the tester of open leads, a model.
- **Symptom:** the durable LSN rose 3 to 5 s after the revocation had returned.
- **Cause:** the token was checked only when a request arrived. A stream's task did not know its token, and the revocation did not wait for admitted commits.
- **Fix:** a stream has its token generation, and compares it in its manifest update. Every other write of a database token holds a permit from before
  its check until its answer. The revocation waits for those permits, and then for an ingest barrier, which covers closed connections.
- **Rejected:** a barrier alone, which misses a large commit that is still being validated on another thread. Ending every stream, which restarts an operator's import.
- **Cost:** a commit of a database token takes one more mutex twice and reads the clock once more. A revocation lasts until the admitted commits are durable.
- **Test:** `revocation_ends_a_finished_stream_only_if_it_revokes_its_token`, `revocation_returns_after_the_admitted_commits_are_durable`.
