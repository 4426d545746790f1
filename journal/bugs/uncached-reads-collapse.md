# Uncached reads of many pages were refused again and again

Found by the stress tester, a model: of 1,000 databases that each read 40 evicted pages, none completed for 14 to 22 s.

**Cause.** The first refused block failed its read. The tasks of the other blocks still read them from the store, but only their callers cached the result, so the retry repeated that work.

**Fix.** The task caches its block, and one whose caller has gone before it starts does nothing.

**Measured.** On a busy machine, the 1,000 reads took 25 s, and 41 completed in the worst 8 s. A read is still admitted block by block, so the goodput still falls in such a burst.

**Test.** `request_memory::a_cancelled_read_caches_the_blocks_that_it_has_requested`.

## A read that overloads an idle server

Found by the engine tester, a model: at `--memory-limit 64MiB`, `db verify` of 1 MB in 22 deltas was refused until its timeout.

**Cause.** A read of 128 pages started 2,816 block reads at once, which exceeded the disk's queue timeout. One refusal discarded all pages, and the cache was empty, so each retry began anew.

**Fix.** After a refusal, a read keeps its pages and continues with a quarter as many at a time, down to one. The cache also keeps 2 MiB, for index blocks.

**Cost.** A read of several pages that is refused in the end learns that after up to five attempts, 25 ms apart. It has one attempt while its connection sheds its database's reads.

**Tests.** `overload::a_read_whose_blocks_overload_an_idle_server_without_a_cache_is_served` and `the_cache_of_the_smallest_server_is_never_empty`.
