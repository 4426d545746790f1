# Three stuck final flushes blocked the shutdown of another database

- **Found by** the tester who reviewed earlier fixes, a model.
- **Cause:** a final flush holds its share of `final_flush_bytes` until its upload ends, and three large ones hold all of it.
- **Fix:** a small final flush takes whichever it gets first, that resource or a reserve of a sixteenth of it. A move flushes early, so its final flush is normally small.
- **Tried:** a reserve of a quarter, for any flush up to 1 MiB, broke `slow_final_flushes_stay_within_max_final_flush_bytes`, because a resource grants one request above its capacity.
- **Remains:** a large final flush still waits for stuck ones, for at most its 11 s. So does a small one if stuck small ones have filled the reserve too. Memory has to be bounded somewhere.
- **Cost:** up to 1/256 of the memory.
- **Test:** `stuck_large_final_flushes_do_not_delay_a_small_one`.
