# A controller's wrong clock suspended the expiry of a moved database

- **Found by** the tester who records clients' requests, a model.
- **Symptom:** with the controller's clock 10 minutes ahead, `db compact` succeeded after the drain of a released database, but expired data stayed readable.
- **Cause:** such a move suspends the expiry for 10 s by the controller's clock. The next owner did not wait for a longer suspension, but left it in the manifest.
- **Fix:** an attach ends a stored suspension at most 10 s later by its own time.
- **Test:** `a_move_by_a_controller_whose_clock_is_ahead_delays_no_erasure`.
