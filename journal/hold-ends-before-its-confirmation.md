# A hold was confirmed after it had ended

- **Found by** a tester of the 0.3.0 fixes, a model.
- **Symptom:** a hold of 10 s that had waited 12 s for the store succeeded, and its version expired at once.
- **Cause:** the end time is computed before the write of the manifest, which can wait.
- **Fix:** the server repeats an update that took more than half of the duration, and answers `unavailable` after three.
- **Cost:** a hold that is shorter than two writes of the manifest is refused.
- **Test:** `a_hold_whose_write_is_delayed_lasts_beyond_its_confirmation`.
