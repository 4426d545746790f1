# Uncached reads of many pages were refused again and again

Found by the stress tester, a model: of 1,000 databases that each read 40 evicted pages, none completed for 14 to 22 s.

**Cause.** The first refused block failed its read. The tasks of the other blocks still read them from the store, but only their callers cached the result, so the retry repeated that work.

**Fix.** The task caches its block, and one whose caller has gone before it starts does nothing.

**Measured.** On a busy machine, the 1,000 reads took 25 s, and 41 completed in the worst 8 s. A read is still admitted block by block, so the goodput still falls in such a burst.

**Test.** `request_memory::a_cancelled_read_caches_the_blocks_that_it_has_requested`.

**What remains.** At the smallest memory limit, 64 MiB, the cache can be empty, so caching does not help. On a busy machine `db verify` of 1 MB in 22 deltas still took 6 s.
