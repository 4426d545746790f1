# The source of a move served a revoked token

- **Found by** a model that compared the documented limits with the promise that a revoked token gets `unauthenticated`.
- **Cause:** the source serves reads during its read period, and knows only the token generation at its release. A revocation on the destination returned at once.
- **Fix:** the revocation returns no earlier than 3 s after the attach, by which every earlier read period has ended. A database's first attachment does not wait.
- **Cost:** a revocation directly after a move, a restart or a failover takes up to 3 s. It takes effect on the owner as early as before.
- **Test:** `revocation_outlasts_the_read_period_of_a_move_and_otherwise_does_not_wait`.
