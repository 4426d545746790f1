# An open fill reverted requested moves

- **Found by** a tester of the 0.3.0 fixes, a model.
- **Symptom:** a server failed during the fill of a new one, and stayed down. Databases that the operator moved off the new server were back within 5 s.
- **Cause:** the fill [stayed open](fill-ends-at-restart-of-source.md), and kept the new server at the mean count.
- **Fix:** a fill that has reached the mean plans no move while its server has databases of a stopped one.
- **Second fix:** the suspension is not stored, so a new leader or the removal of the stopped server resumed the fill. A requested move away from a server that has its share now ends its fill, in the transaction that records the move.
- **Cost:** after such a move, the new server gets no replacement for the databases that return to a restarted server.
- **Tests:** `a_fill_that_waits_for_a_stopped_server_reverts_no_requested_move`, `a_suspended_fill_reverts_no_requested_move_on_the_next_leader`, `a_suspended_fill_reverts_no_requested_move_after_the_removal_of_the_lost_server`.
