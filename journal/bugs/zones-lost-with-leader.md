# A new leader did not know the zones

- **Found by** the core tester, a model.
- **Symptom:** after the loss of a zone with the leader and most servers, a commit took 15.6 s.
- **Cause:** zones came only from the heartbeats of the current term, so the silent servers did not count as one zone.
- **Fix:** the catalog stores them.
- **Cost:** a new catalog change at format level 3. Below that level nothing has changed.
- **Test:** `a_new_leader_knows_that_the_silent_servers_are_one_zone`.
