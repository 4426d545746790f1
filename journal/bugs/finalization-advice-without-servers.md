# The finalization advised stopping servers that had stopped

- **Found by** a tester of the 0.3.0 fixes, a model.
- **Cause:** no server is declared down while all are silent, so the older ones still counted as running.
- **Fix:** the refusal stays, since a silent server may be partitioned. If no server answers, it says to start one with the new release.
- **Test:** `finalization_asks_for_a_new_server_if_all_servers_have_stopped`.
