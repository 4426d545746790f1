# A restart waited for a server that had been removed

- **Found by** the tester of the operator's tools, a model.
- **Symptom:** after `node remove` and an immediate full stop, the nodes waited with "server server-1 has not started".
- **Cause:** a stopped server is `down` at once, but stays a witness until another has outlived it by 3 s.
- **Fix:** the removal returns once the stored record lacks the server.
- **Rejected:** unlisting it at once. If it has run last, only its files know the store's last writes.
- **Cost:** A removal just after the stop takes up to 4 s.
- **Test:** `a_full_stop_just_after_the_removal_of_a_server_needs_no_operator`.
