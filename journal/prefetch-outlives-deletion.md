# The prefetch of a move outlived the deletion of its database

- **Found by** the stress tester, a model.
- **Symptom:** for seconds after a deletion had returned, the destination of a move read the database's layers and created its files.
- **Cause:** the deletion aborted only the controller's attempt. The prefetch is a task of the destination, and nothing cancelled it.
- **Fix:** `finish_release` also cancels a server's prefetches and waits for them. The controller remembers each prefetch whose answer it has not seen, and a deletion
  sends that message after the tombstone. A prefetch that arrives later finds the tombstone.
- **Remains:** the controller keeps that list in memory. After its restart, or if it cannot reach the destination, a prefetch runs until its timeout of at most 10 s.
- **Cost:** one more call in a deletion that replaces a move. A server of release 0.2.0 accepts the message and continues its prefetch.
- **Tests:** `a_deletion_ends_the_prefetch_of_a_move`, `a_prefetch_starts_nothing_once_its_server_is_told_of_the_deletion`.
