# A `finish_stream` got `unauthenticated` after it had stored its commit

- **Found by** a model that read the code after [the same bug in `open_writer`](refused-writer-has-fenced.md).
- **Symptom:** the token ended during the request, and the stored commit got `unauthenticated`. By reading, no client says that it is not stored: SQLite reports an unknown outcome,
  a Rust or Python writer returns the error and ends with "may be stored", and the HTTP API returns 401.
- **Cause:** the server handled the message like a query, whose result it withholds once the token has ended.
- **Fix:** the request acquires a token permit, and its result is then sent. The manifest update still compares the token generation, so nothing is committed after a revocation.
- **Cost:** a revocation waits for up to 2 s for that permit.
- **Limit:** after 2 s the result is `open`. The repetition is refused if the token has ended, like a resent commit, and the outcome is then unknown.
- **[Fixed later](reserve-commit-refused-after-fencing.md):** a refused `reserve_commit` can have opened an epoch. It can wait for the lock for long, and its result has the changes of later commits, so it must end with its token.
- **Tests:** `an_admitted_finish_stream_reports_its_commit_although_its_token_has_ended`, `a_pending_finish_stream_commits_nothing_after_the_revocation`.
