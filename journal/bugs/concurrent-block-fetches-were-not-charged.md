# A read's concurrent block fetches were not charged

- **Found by** a CI run at a load average above 100, in which seed 2 of the extreme inputs took a server to 555 of 512 MiB.
- **Trigger:** 760 commits of scattered bytes, and then the largest reads of past versions on 400 connections. With the usual 100 to 300 commits of that test, it did not show.
- **Cause:** the read of a page is charged 8 KiB, which covers one fetch. But it fetched a block of every run at once, and each kept its disk buffer of 12 KiB until the read was polled again.
  The heap grew for seconds, until the cache was empty. The allocations were located with a debugger's breakpoint in the allocator's commit hook.
- **Fix:** each further concurrent fetch needs 16 KiB of `concurrent_fetch_bytes`. A read that does not get them fetches one block at a time, so none waits or is refused.
- **Result:** in floods of 5 to 9 s, five runs each with development builds, the resident size without the cache's arena reached 293 to 441 MiB before, mostly still rising, and 256 to 286 MiB after.
  None of about 140 runs before the fix repeated the excess itself; their highest peak was 479 MiB. So this cause is the likely one, not a proven one.
- **Cost:** one permit per round of a search that lacks several blocks. In such a flood, other databases' uncached reads can take one round trip per block.
- **Still not charged:** the index blocks of 4 KiB that a search has pinned. The debugger also showed allocations of up to 14 MiB for the lists with which the blocks of a new file are added to the cache.
- **Test:** `the_memory_of_many_waiting_reads_does_not_grow_with_the_layers_of_their_page`.
