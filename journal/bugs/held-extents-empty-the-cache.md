# Slow readers emptied the page cache

- **Found by** the [tester of the data path](../data-path-test.md), a model. It was a known issue.
- **Symptom:** after a large commit beside hundreds of slow readers, the cache was empty.
- **Cause:** a slab above the arena's limit counted in full while a response held one of its pages, although the rest had been returned to the kernel. Each such slab lowered the limit by 256 KiB.
  The cache's own evacuation did not return the rest at all.
- **Fix:** every evacuation above the limit returns the free extents, again whenever more have become free. The slab records that size, and both the limit and the resident size subtract it.
- **Cost:** the resident size takes a pass over the slabs above the limit, as the limit already did.
- **Test:** `one_held_extent_in_each_slab_above_the_limit_leaves_most_of_the_cache`, formerly an expected failure. `slabs_that_readers_hold_above_the_limit_are_taken_from_the_cache` had asserted the old sizes.
