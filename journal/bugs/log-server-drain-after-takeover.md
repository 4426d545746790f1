# The drain of a log server failed after a change of the leader

- **Found by** a tester of the 0.3.0 fixes, a model.
- **Symptom:** `node drain` ended with the final error "is not registered" for a running log server, and a removal succeeded without effect.
- **Cause:** a new leader knows a log server only from its first heartbeat, and took its absence for a fact.
- **Fix:** in its first 2 s the leader answers `unavailable` for an unknown id. The command waits as long for an id that is in neither list.
- **Cost:** the command reports a misspelled id after 2 s.
- **Test:** `a_new_leader_waits_for_the_first_heartbeat_of_a_log_server`.
