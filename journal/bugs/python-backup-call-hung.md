# Python's backup calls hung on a paused controller

- **Found by** the tester of clients and connectors, a model.
- **Symptom:** `list_backups` with a timeout of 5 s had not returned after 40 s, although the standby served.
- **Cause:** it used the first address that accepted a connection, which the kernel of a paused process does, and then waited without a limit.
- **Fix:** a controller must answer `/health` before the request, and again after each `timeout_s` without a response.
- **First attempt:** it raised `OverflowError` for a timeout above 24 days, which the tester of that fix found (`test_call_accepts_a_timeout_of_years`).
- **Cost:** one round trip per call.
- **Test:** `test_call_skips_a_controller_that_does_not_answer` and `test_call_fails_if_its_controller_stops_answering`.
