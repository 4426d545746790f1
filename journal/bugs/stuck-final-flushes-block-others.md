# Three stuck final flushes blocked the shutdown of another database

- **Found by** the tester who reviewed earlier fixes, a model.
- **Cause:** a final flush holds its share of `final_flush_bytes` until its upload ends, and three large ones hold all of it.
- **First fix:** a small final flush takes whichever it gets first, that resource or a small reserve. A large one still waited for up to 11 s.
- **Fix:** the files of a final flush are a copy of unflushed commits, which have a budget. The resource now covers twice that budget, for small and for large commits, so all can be flushed at once.
  What exceeds a sixteenth of the memory is borrowed from the cache. The memory is returned after the uploads, and not after the manifest write.
- **Tried:** a reserve of a quarter, for any flush up to 1 MiB, broke `slow_final_flushes_stay_within_max_final_flush_bytes`, because a resource grants one request above its capacity.
- **Rejected:** cancelling a holder after a timeout. A slow store looks the same, and every upload would then be made twice.
- **After a store outage** its commits and the log's tail can take two thirds of the memory. Once the tail is trimmed, final flushes may use what that has freed, up to the size of those commits
  (`all_commits_of_an_outage_can_be_in_final_flushes_once_the_tail_is_trimmed`, a test of the accounting alone).
- **Remains:** before that trim, or if the layers of the outage alone take more than a third of the shared memory, there may be no room to copy all at once. If the uploads of nearly all of them
  are stuck, a large flush waits. It could only take the memory of another upload, and until that one ends, nothing tells a stuck upload from a slow one.
  The expected failure `stuck_uploads_beyond_max_final_flush_bytes_do_not_delay_a_large_final_flush` reaches that state with a lower limit.
- **Considered for that, not built:** returning what compression has saved once the files are built. It does nothing for incompressible pages, and admits more flushes in the state that
  [has exceeded the memory limit](shutdown-after-outage-exceeds-memory.md). Building small files within the reserve has no bound, because a file has all the records of a page.
- **Other resources:** a shutdown uses none of `file_buffer_bytes`, `compactions` and `replay_bytes`, and cancels its own tasks that wait for them. Stuck holders of these delay other
  databases' flushes, compactions and recoveries until their store requests time out.
- **Cost:** a burst of large final flushes shrinks the cache, and each that borrows starts 100 ms later.
- **Tests:** in `shared_resources`, those whose names start with `stuck`.
