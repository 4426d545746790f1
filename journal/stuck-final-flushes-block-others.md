# Three stuck final flushes blocked the shutdown of another database

- **Found by** the tester who reviewed earlier fixes, a model.
- **Cause:** a final flush holds its share of `final_flush_bytes` until its upload ends, and three large ones hold all of it.
- **First fix:** a small final flush takes whichever it gets first, that resource or a small reserve. A large one still waited for up to 11 s.
- **Fix:** the files of a final flush are a copy of unflushed commits, which have a budget. The resource now covers twice that budget, for small and for large commits, so all can be flushed at once.
  What exceeds a sixteenth of the memory is borrowed from the cache. The memory is returned after the uploads, and not after the manifest write.
- **Tried:** a reserve of a quarter, for any flush up to 1 MiB, broke `slow_final_flushes_stay_within_max_final_flush_bytes`, because a resource grants one request above its capacity.
- **Rejected:** cancelling a holder after a timeout. A slow store looks the same, and every upload would then be made twice.
- **Limit:** the commits of a store outage and the log's tail can take two thirds of the memory, so there is no room to copy all at once. If the uploads of nearly all of them are stuck, a large flush waits.
  The expected failure `stuck_uploads_beyond_max_final_flush_bytes_do_not_delay_a_large_final_flush` reaches that state with a lower limit.
- **Other resources:** a shutdown uses none of `file_buffer_bytes`, `compactions` and `replay_bytes`, and cancels its own tasks that wait for them. Stuck holders of these delay other
  databases' flushes, compactions and recoveries until their store requests time out.
- **Cost:** a burst of large final flushes shrinks the cache, and each that borrows starts 100 ms later.
- **Tests:** in `shared_resources`, those whose names start with `stuck`.
