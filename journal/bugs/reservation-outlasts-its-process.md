# The write lock of a paused or killed process outlasted its 3 s

Found by the SQLite tester, a model, and the tester of request histories, a model.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A paused process with 8 threads blocked writers for 21 s, and now does for 3.0 s. | Each of its queued requests was granted in turn. | An expiry refuses the waiting requests of the same writer id. | `progress::a_paused_writer_keeps_the_reservation_for_one_duration_only` |
| After a move, a dead holder's lock was still there 15 s later. | Its whole duration started again with the first request. | The rest of it starts with the attach. | `progress::a_move_keeps_a_reservation_and_does_not_prolong_it` |

A live process whose lock has expired loses its other positions in the queue.

**Later.** A tester of the fixes, a model, found that a paused process still blocked writers for 3 s per distinct `timeout_ms`, since each had its own writer id. The id
now belongs to the process. Connections with different settings therefore share the one old epoch that a server remembers for it, so after 1,024 later epochs more fenced
commits have an unknown outcome. The test is `requests::all_connections_of_a_process_request_the_write_lock_as_one_writer`.
