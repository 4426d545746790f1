# A clock offset was reported as missing permissions

- **Found by** a tester, a model.
- **Symptom:** with a clock offset beyond the signature window, a node exited with the advice to create the bucket and grant permissions.
- **Cause:** the start-up check gave that advice for every rejected request.
- **Fix:** `RequestTimeTooSkewed` has its own error, which says to synchronize the clocks. It costs nothing.
- **Test:** a case of `endpoint_that_cannot_list_or_delete_is_refused`.
