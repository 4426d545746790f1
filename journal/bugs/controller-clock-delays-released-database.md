# A controller's wrong clock delayed the erasure of released databases

- **Found by** the tester who records clients' requests, a model.
- **Symptom:** with the controller's clock 870 s behind, idle databases kept expired data beyond the deadline of 842 s after a restart of their server.
- **Cause:** the controller attaches such a database at the time that its manifest states, and compared that with the earlier of its two clocks.
- **Fix:** it uses the later one. The attachment decides by its own time what expires. The other uses of the earlier clock delete something or date it, so they stay.
- **Cost:** a clock that is ahead attaches such a database early by its error.
- **Test:** `a_wrong_clock_does_not_shift_the_expiry_of_a_released_database`.
