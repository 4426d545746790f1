# An unfinished commit, or steady streams, blocked other databases' streams

- **Found by** the stress tester and the tester of known bugs, both models.
- **Causes:** streams got memory only while *all* large commits had less than half of it. Any frame, even a `Ping`, kept an unfinished commit alive. Under contention only a
  slow stream gave up its memory, and whoever asked next got it.
- **Fix for the unfinished commit:** only streams count against their half, and a commit must get its next part within 60 s.
- **Three rules that failed for streams:** each stream reserved the most that it could ever need, so three fitted in 512 MiB, and a rule selected one to give its memory up.
  If only slow streams did, steady ones starved the rest. If all took turns, a round of 40 outlasted the clients' timeout. If turns depended on the length of the queue,
  steady streams starved the rest again, and 40 slow ones evicted each other. Two more testers, both models, found these.
- **Fix for streams:** there is no reservation and no turn. A part is charged its size until it is sorted, a slice until it is uploaded, and a merge while it runs. A stream stores its slice at its share of
  the memory for parts, or after 250 ms if another part waits. So no memory that somebody needs waits for a client. Merges of over 256 MiB leave room for one other job.
  A part behind a missing one is refused after 100 ms, because such parts would fill `waiting_request_bytes` and keep the missing ones out.
- **Measured,** in a debug build with 512 MiB: of 40 streams at 0.3 MiB/s, the first three ended after 52 s, as they do alone. 40 unpaced streams of 30 MiB all ended within 25 s. No attempt timed out.
- **Limits:** a merge's time in the queue counts against the client's timeout of 30 s plus 1 s per MiB. In a test with 64 MiB, no disk and a store latency of 100 ms,
  40 merges of 3 MB that began together did not all end within 30 s. A client that sends one part of an unstreamed commit per minute keeps that memory, within its database's share.
- **Cost:** many concurrent streams have smaller slices, so more store requests and more runs to merge.
- **Tests:** all of `stream_memory`, and `pings_do_not_keep_an_unfinished_commit_open_but_its_parts_do`. Two tests of `commit_streams` sent streams until one was refused.
  They now check that none is, and that superseded and idle streams return their memory.
