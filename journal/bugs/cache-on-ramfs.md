# A cache on ramfs was not counted as memory

- **Found by** a review of the [fix for tmpfs](cache-on-tmpfs.md), by a model. It was a known issue.
- **Symptom:** a server accepted `--local-disk-limit 100TiB` on ramfs.
- **Cause:** only the type number of tmpfs was recognized. ramfs also reports no free space, and neither does a tmpfs with `size=0`, so the files would have counted as nothing.
- **Fix:** both types count, and such a file system without a size is as large as physical memory.
- **Test:** `a_cache_on_ramfs_that_exceeds_the_memory_is_refused`, formerly an expected failure.
