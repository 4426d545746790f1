# A controller whose clock was ahead removed valid prefix tokens

- **Found by** the tester of the core, a model.
- **Symptom:** after a listing under a clock that was 12 minutes ahead, a token with 10 minutes left was refused and could not be revoked. Its database tokens
  still committed.
- **Cause:** the removal of expired records, and the check of a rename, used the controller's own clock.
- **Fix:** both use the earliest time of the cluster's clocks, like a purge.
- **Cost:** None.
- **Remains:** a page server whose clock is behind accepts a database token for that long after its expiry, when the record may be gone.
- **Test:** `a_controller_whose_clock_is_ahead_keeps_a_prefix_token`.
