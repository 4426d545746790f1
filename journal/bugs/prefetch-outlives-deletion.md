# The prefetch of a move outlived the deletion of its database

- **Found by** the stress tester, a model.
- **Symptom:** for seconds after a deletion had returned, the destination of a move read the database's layers and created its files.
- **Cause:** the deletion aborted only the controller's attempt. The prefetch is a task of the destination, and nothing cancelled it.
- **Fix:** `finish_release` also cancels a server's prefetches and waits for them. The controller remembers each prefetch whose answer it has not seen, and a deletion
  sends that message after the tombstone. A prefetch that arrives later finds the tombstone.
- **After a restart:** a new leader takes the list from the catalog's pending moves. A deletion keeps the destination of the move that it replaces in `home_server`,
  which needs no new format. If the destination does not answer, the deletion waits for the timeout of the prefetch, which covers its reads of the manifest too. A server that is declared down may still be running, so that does not end the wait.
- **Cancelled moves** were forgotten at a change of the leader. The catalog's state now derives the latest 4,096 from the changes of its records, and a snapshot repeats those changes, so this needs no new format either.
  Waiting for the prefetch before the cancellation would have delayed failovers.
- **Cost:** one more call in a deletion that replaces a move, and up to 10 s if the destination is unreachable. A server of release 0.2.0 accepts the message and
  continues its prefetch.
- **Tests:** `a_deletion_ends_the_prefetch_of_a_move`, `a_prefetch_starts_nothing_once_its_server_is_told_of_the_deletion`,
  `a_deletion_ends_a_prefetch_that_an_earlier_leader_has_started`, `a_deletion_that_a_later_leader_resumes_ends_the_prefetch`,
  `a_deletion_outlasts_the_prefetch_of_a_destination_that_it_cannot_reach`, `a_deletion_ends_the_prefetch_of_a_move_that_an_earlier_leader_has_cancelled`,
  `a_deletion_outlasts_the_prefetch_of_a_running_destination_that_is_declared_down`.
