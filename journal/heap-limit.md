# The kernel killed a server during a purge

## Problem

In one of two runs of the reference load through a crash and restart of its only server, the kernel killed the restarted server at its limit of 16 GiB. The same happened in
one of 19 initial loads of `reference-disk`, at 2 GiB. The natural guess was that some memory was not charged: socket buffers, the page cache, io_uring, slabs, or
[huge pages that a purge had not split](bugs/purged-huge-pages-stay-charged.md). All of that was wrong.

## Measurement

Release 0.3.0 ran that workload on 32 idle AMD EPYC vCPUs with objects on tmpfs, three times at 16,384 MiB for 70 s, and three times at 12,288 MiB for 60 s, which fills sooner. The cgroup's
`memory.stat` and the allocator's counters were sampled every 20 ms, and the server's metrics every 100 ms. One run at 12,288 MiB was killed. In MiB:

| Time, s | Charged | Anonymous | Kernel | Page cache | Other | Active heap | Reusable free heap | Withheld from the cache |
|---|---|---|---|---|---|---|---|---|
| 54.77 | 11,845 | 11,796 | 42 | 3 | 4 | 10,996 | 753 | 3,093 |
| 55.68, a purge has begun | 11,898 | 11,850 | 42 | 3 | 3 | 10,554 | 0 | 2,885 |
| 56.18 | 12,052 | 12,003 | 42 | 3 | 4 | 10,705 | 12 | 2,885 |
| 56.48 | 12,230 | 12,179 | 43 | 3 | 5 | 10,879 | 14 | 2,885 |
| 56.78, killed | 12,288 | 12,245 | 41 | 0 | 2 | 10,968 | 10 | 2,885 |

The server died with about 1.2 GiB of free heap. The mechanism that should have prevented the kill caused it:

1. As new layer files displace cached pages, the evicted pages leave holes that are too short for large buffers, so the heap grows until a purge starts.
2. jemalloc first removes *all* free ranges from its pool, and then returns them one by one. That took 3 s and more, since nearly each splits a huge page.
3. Meanwhile every allocation took new pages, at times faster than the purge returned old ones.
4. The purging thread was also the one that shrinks the cache, so nothing reacted.

All six runs had their peak during a purge.

## Options

| Option | Result |
|---|---|
| A larger margin | Not tried. The excess is the allocation rate times the duration of a purge, and neither is bounded. |
| Purge in slices | jemalloc has no call for that. Its timed decay is gradual, but by its source it then purges in whichever thread allocates, also in reactors. Not built. |
| Purge in a thread of its own | Needed, but no bound: with it, the limit below was still reached in four of six runs. Evicting scattered pages frees few whole slabs: the active heap stayed the same while the cache lost 4 GiB. |
| **Also count pages in the allocator's commit hook, and block there** | The heap cannot pass the limit while it has free pages, however slow the purge is. |

The hook runs only when the heap takes pages from the kernel, so an allocation from free pages costs nothing more. If a whole purge does not suffice, the allocation proceeds,
since the blocked threads are the ones that would free memory. The memory thread then evicts from the cache itself, in case the engine's task has no CPU.

Reading the code showed two further ways to grow, which no run confirmed. The threads that fault in the heap could touch pages that had been purged, which no later purge returns, so they now stop at
the first purge. And a purge set the allocator's decay time to zero, during which a reactor could begin the next one. It now uses `arena.0.purge`.

## Result

The same six runs with the fix, on other seeds and on another machine of that kind. The figure is the highest charge without the page cache, in MiB.

| Limit | Before | After | Time for which allocations waited, s |
|---|---|---|---|
| 16,384 | 15,871; 16,130; 16,039 | 16,045; 15,942; 16,042 | 1.1; 0; 0.9 |
| 12,288 | 12,136; 12,077; killed | 12,026; 12,025; 11,947 | 0.8; 1.1; 0 |

Where allocations waited, the charge stayed level within 10 MiB. The waits are the cost, and they can hit reactors. The workload missed its thresholds before and after.
The holes remain, and with them up to 4 GiB of lost cache. Only a cache that does not share the general heap removes those.

The kill at 2 GiB was not reproduced, so it is only likely to have this cause.

`an_allocation_at_the_limit_waits_for_the_purge_of_ranges_that_are_too_short` fragments a real heap, and allocates at its limit.
