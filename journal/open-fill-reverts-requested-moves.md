# An open fill reverted requested moves

- **Found by** a tester of the 0.3.0 fixes, a model.
- **Symptom:** a server failed during the fill of a new one, and stayed down. Databases that the operator moved off the new server were back within 5 s.
- **Cause:** the fill [stayed open](fill-ends-at-restart-of-source.md), and kept the new server at the mean count.
- **Fix:** a fill that has reached the mean plans no move while its server has databases of a stopped one.
- **Remains:** the suspension is not stored. A new leader brings the server to the mean count once more, as the fill does when it resumes, and may select a database that was moved on request.
  `a_suspended_fill_reverts_no_requested_move_on_the_next_leader` expects that failure.
- **Cost:** none measured.
- **Test:** `a_fill_that_waits_for_a_stopped_server_reverts_no_requested_move`.
