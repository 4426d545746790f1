# A SQLite `COMMIT` got `SQLITE_BUSY` after a pause of the server or the store

Found by a tester, a model, while it examined a rare failure of `concurrency::moves_and_a_rolling_restart_fail_no_transaction`.

**Symptom.** With several writers, a healthy holder of the write lock got "another writer has taken over". No commit was lost.

| Cause | Fix | Test in `progress` of the controller's `cluster` tests |
|---|---|---|
| The reservation expired while the server was suspended and received no renewal. | The time in which the suspension monitor withholds responses does not count. | `a_suspension_of_the_server_does_not_count_against_a_reservation` |
| So did the timeout of the handover. | A handover that fails during a suspension is repeated once. | `a_move_keeps_a_reservation_through_a_suspension_during_its_handover` |
| For a moment after a pause of the store, the controller has no lease, or sees a fault on every destination. A stopping server asked once, and exited without a move. | It grants no further reservation, and repeats the request until the holders have finished or moved. | `a_shutdown_keeps_a_reservation_*`, `the_only_server_waits_*` |

On real processes, 22 pauses of the only server failed 2 commits before the fix, and 44 failed none after it. The third cause came from the logs of that SQLite test under pauses of its store.

**Cost.** A server that cannot move a database with an open write transaction exits up to 3 s later, and new write transactions on it wait meanwhile.

**What remains.** With a second server, a pause of 2 s causes a failover, which drops the lock as documented. The SQLite test also failed once after a plain move, at a load average above 150.
That was not reproduced. A renewal that is 3 s late would explain it, and also one failure of `requests::writers_get_the_lock_in_their_order_of_arrival`, whose log has a gap of 5.5 s.
All tests of a process share the extension's event loop, in which a timer was up to 1.2 s late at a load average of 120. Five tests with competing writers therefore run in their own processes.
