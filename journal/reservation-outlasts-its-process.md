# The write lock of a paused or killed process outlasted its 3 s

Found by the SQLite tester, a model, and the tester of request histories, a model.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A paused process with 8 threads blocked writers for 21 s, and now does for 3.0 s. | Each of its queued requests was granted in turn. | An expiry refuses the waiting requests of the same writer id. | `progress::a_paused_writer_keeps_the_reservation_for_one_duration_only` |
| After a move, a dead holder's lock was still there 15 s later. | Its whole duration started again with the first request. | The rest of it starts with the attach. | `progress::a_move_keeps_a_reservation_and_does_not_prolong_it` |

A live process whose lock has expired loses its other positions in the queue.
