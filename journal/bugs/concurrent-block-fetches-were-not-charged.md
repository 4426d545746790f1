# A read's concurrent block fetches were not charged

- **Found by** a CI run at a load average above 100, in which seed 2 of the extreme inputs took a server to 555 of 512 MiB.
- **Trigger:** 760 commits of scattered bytes, and then the largest reads of past versions on 400 connections. With the usual 100 to 300 commits of that test, it did not show.
- **Cause:** the read of a page is charged 8 KiB, which covers one fetch. But it fetched a block of every run at once, and each kept its disk buffer of 12 KiB until the read was polled again.
  The heap grew for seconds, until the cache was empty. The allocations were located with a debugger's breakpoint in the allocator's commit hook.
- **Fix:** each further concurrent fetch needs 16 KiB of `concurrent_fetch_bytes`. A read that does not get them fetches one block at a time, so none waits or is refused.
- **Result:** in floods of 5 to 9 s, five runs each with development builds, the resident size without the cache's arena reached 293 to 441 MiB before, mostly still rising, and 256 to 286 MiB after.
  None of about 140 runs before the fix repeated the excess itself; their highest peak was 479 MiB. So this cause is the likely one, not a proven one.
- **Cost:** one permit per round of a search that lacks several blocks. In such a flood, other databases' uncached reads can take one round trip per block.
  On an idle server with 256 MiB, one uncached read of 128 pages with 14 to 30 layers each takes twice as long (179 to 344 ms), and up to 67% more GETs. With 1 GiB it is unchanged.
- **Not examined:** the debugger also showed allocations of up to 14 MiB for the lists with which the blocks of a new file are added to the cache.
- **Test:** `the_memory_of_many_waiting_reads_does_not_grow_with_the_layers_of_their_page`.

## The index blocks that a read has pinned

- **Found by** the tester of that fix, a model, with 32 connections that read 128 pages each from a server with 256 MiB.
- **Symptom:** with 14 layers and repeated evictions, the peak was up to 545 MiB, and 458 MiB before that fix. With 90 layers and a disk cache of 16 MiB it was up to 344 MiB, where it had been 230 MiB.
- **Cause:** a search was charged only for its chunks. Once the cache had shrunk, each kept its own copy of an index block of every layer, which shrank the cache further. Serial fetches made them last longer.
- **Fix:** a client's read that fetches over 16 KiB of summaries and index blocks is charged for them in `large_read_bytes`, like one with many records.
- **Result:** 213 to 215 MiB in five runs of those two floods with a development build, and about as many completed reads.
- **Cost:** such reads can wait for that memory, and are refused retryably in an overload.
- **Test:** `the_index_blocks_of_many_uncached_reads_are_charged`.
