# A partitioned follower wrote files after the deletion had returned

- **Found by** the tester who checked recorded requests against the promises, a model.
- **Symptom:** a follower whose link was silent downloaded and created 288 layer files of a database after its deletion had returned. Another started from delayed messages, and created a directory.
- **Cause:** a deletion waits for the follower's lease of 3 s, but only reads checked the lease. Downloads stopped with the session, after 30 s of silence.
- **Fix:** the `LayerStore` of a follower checks the lease before each system call, and whenever it polls a request to object storage, which also ends its retries. Loading resumes with the next lease. That includes the warm-up of a move.
- **Rejected:** ending the follower with its lease. A failover that takes over 3 s would lose its caches.
- **Cost:** over a new link, the warm-up of a move starts with the first lease, up to 200 ms later.
- **Tests:** `a_partitioned_follower_touches_no_file_or_object_after_a_deletion_has_returned`, `a_follower_continues_its_downloads_once_it_has_a_lease_again`.
