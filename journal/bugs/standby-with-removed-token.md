# A standby that had missed a rotation of the admin token took over

- **Found by** the tester of the operator's tools, a model.
- **Symptom:** after a restart of the active controller, every call got `unauthenticated`.
- **Cause:** the standby presented its token to each leader only until one accepted it, and that acceptance also skipped the check with the servers at the takeover.
- **Fix:** no acceptance is cached. The standby asks the leader every 2 s, which covers a cluster that is stopped later, and always asks the servers before a takeover, which covers the last 2 s.
- **Cost:** one handshake per 2 s and standby. A takeover waits for the first server's handshake, or for 250 ms if none answers.
- **Fixed later:** [an unfinished rotation](standby-in-unfinished-rotation.md).
- **Tests:** `crates/controller/tests/cluster/token_rotation.rs`.
