# A request for the write lock that timed out left its reservation

- **Found by** the tester of the clients, a model, as a lead.
- **Symptom:** for up to 3 s after the I/O error, writers without a busy timeout got `SQLITE_BUSY`.
- **Cause:** the client released only a grant whose reply it had received.
- **Fix:** it also sends a release after `unavailable`, without waiting for it.
- **What remains:** if that release does not reach the server either, the reservation expires like that of a killed process.
- **Test:** `requests::a_lock_request_that_times_out_releases_a_possible_grant`.
