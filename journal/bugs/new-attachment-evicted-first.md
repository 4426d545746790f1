# A database was evicted before the read that had attached it

- **Found** while measuring a server with 4,500 busy databases and 256 MiB, whose longest wait was well above the length of its queue.
- **Cause:** only the periodic check recorded a request in the order of victims. Until then a new attachment counted as never used, and on a saturated server that took seconds.
- **Fix:** an attach for a request records it at once. While attaches wait for memory, their small layers also get no local file, which the eviction would remove.
- **Left open:** the wait is still the number of unattached busy databases divided by the rate of attaches, which a starved server limits to 50 to 100 per second.
- **Test:** `a_database_that_a_request_has_just_attached_is_not_the_first_victim`.
- **A regression on the way:** with the other changes to reads and to the executor, the loads of such attaches held nearly all permits of `store_reads` while they waited behind other handovers. They run as reads instead.
  In one pair of concurrent runs of debug builds, that gave 1,480 first reads in 60 s instead of 1,038, and 1,415 refusals instead of 14,788. No test shows it.
