# A request with a valid prefix token got `unauthenticated` during a deletion

- **Found by** a long run of the simulation: 13 of 5,000 `tokens` seeds from 93000000, at commit 3f3ef061.
- **Symptom:** a call failed with "the token has been revoked" instead of `database_not_found`. Neither is retryable, but a writer waits for a new token after the first.
- **Cause:** a node had refused the exchanged database token, and the database was gone before the client could exchange its prefix token again. The client then reported the refusal of a token that the application had never seen.
  `prepare_retry` did that for a server's refusal, and `look_up_owner` for the controller's.
- **Fix:** in both, a final error of the exchange replaces the refusal, as it already did for a new connection.
- **What failed:** the first test of the lookup partitioned the client from the owner, and passed without the fix. A connection attempt that hangs never reports the lookup's refusal, so the owner has to be down.
- **Tests:** `a_valid_prefix_token_is_not_refused_during_a_purge` and `a_valid_prefix_token_is_not_refused_by_a_lookup_during_a_purge`. The 13 seeds pass, and so do 5,000 new ones from 94000000.
