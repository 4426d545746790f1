# A request with a valid prefix token gets `unauthenticated` during a deletion (open)

- **Found by** a long run of the simulation: `tokens` seeds 93000602 and 93001006, and about 0.2% of all, at commit 3f3ef061.
- **Symptom:** a call fails with "the token has been revoked" instead of `database_not_found`. Neither is retryable, but a writer waits for a new token after the first.
- **Cause:** probably this. In the traced seed, the database's tokens had been revoked 0.1 s earlier, and its purge had returned 30 ms earlier. `prepare_retry` keeps the server's refusal if the renewal of the exchanged token fails with a final error.
- **Fix:** none was tried.
- **Test:** the expected failure `a_valid_prefix_token_is_not_refused_during_a_purge`.
