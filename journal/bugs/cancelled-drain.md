# A cancelled drain reported success

- **Found by** the tester of the leads, a model.
- **Symptom:** `node drain` exited with 0 while the server had all its databases.
- **Cause:** the wait ended on an activation too, and returned the server.
- **Fix:** it fails with `invalid_argument`, as the drain of a log server does. A retryable error would make the client drain the server again.
- **Cost:** none.
- **Test:** `a_drain_that_an_activation_cancels_fails`.
