# A hold was confirmed after it had ended

- **Found by** a tester of the 0.3.0 fixes, a model.
- **Symptom:** a hold of 10 s that had waited 12 s for the store succeeded, and its version expired at once.
- **Cause:** the end time is computed before the write of the manifest, which can wait.
- **Fix:** the server repeats an update that took more than half of the duration, and answers `unavailable` after three.
- **Failed:** with the same duration in each update, a hold of 1 s never succeeded when a PUT took 300 ms. Another tester, a model, found that.
  A repeated update now adds the time that the previous one has taken.
- **Cost:** such a hold takes two updates, and can last that much longer.
- **Tests:** `a_hold_whose_write_is_delayed_lasts_beyond_its_confirmation`, `a_hold_that_is_shorter_than_its_write_succeeds_and_ends`.
