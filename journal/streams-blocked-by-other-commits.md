# An unfinished commit, or steady streams, blocked other databases' streams

- **Found by** the stress tester and the tester of known bugs, both models.
- **Causes:** streams got memory only while *all* large commits had less than half of it. Any frame, even a `Ping`, kept an unfinished commit alive. Under contention only a
  slow stream gave up its memory, and whoever asked next got it.
- **Fix:** only streams count against their half. A commit must get its next part within 60 s. Under contention, a stream that has had its memory for a whole check
  interval spills whatever its rate, and the refused ones that repeat their requests go first, in order.
- **What that broke:** another tester, a model, ran 40 streams with memory for 3. A round took longer than the clients' timeout, so none finished. Streams now take turns
  only while at most twice as many wait as fit, and time in the queue does not make a stream slow (`streams_that_have_memory_finish_while_many_others_wait`).
- **Remains:** with a longer queue, steady streams keep their memory until they end. A client that sends one part per minute keeps the memory of its commit, within its database's share.
- **Cost:** under contention each stream pauses for at least 3 s in every 5 to 10 s, and its merge has more runs.
- **Tests:** `the_parts_of_an_unfinished_commit_do_not_block_a_stream`, `pings_do_not_keep_an_unfinished_commit_open_but_its_parts_do`,
  `steady_streams_take_turns_with_one_that_waits_for_memory`.
