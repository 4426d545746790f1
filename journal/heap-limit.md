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

The kill in `reference-disk` was not reproduced. But in three alternating runs of 30 s, the build without this change and [eviction](attachment-eviction.md) was killed in `capacity/many-databases`:

| Figure | Before | After |
|---|---|---|
| `many-databases`, peak resident MiB of 2,048 | Killed; killed; killed | 1,922; 1,936; 1,975 |
| `reference-disk`, CPU µs per operation | 45.7; 45.9; 45.0 | 45.5; 45.1; 44.8 |
| `reference-disk`, read p99 in s; it is overloaded | 9.0; 25.1; 0.64 | 3.4; 15.3; 7.4 |
| The same for only 1 s after its load, CPU µs per operation | 37.0; 39.3; 36.5 | 41.9; 43.0; 38.6 |

The second run of `reference-disk` had 13,504 violations before and 195 after. Its latency reached the timeout of 30 s, but their kind was not recorded.
With the page cache, `many-databases` still fills its cgroup. In a local run, the kernel held 55 MiB and the page cache 69 MiB.

`an_allocation_at_the_limit_waits_for_the_purge_of_ranges_that_are_too_short` fragments a real heap, and allocates at its limit.

## Small limits

Three servers with 256 MiB ran 120 databases with large commits under random faults, as debug builds on a saturated host. In five runs each, the highest resident size was
251, 226, 404, 254 and 247 MiB before the change above, and 222, 242, 247, 230 and 238 MiB after it. Nine runs of a lighter load had stayed below 220 MiB.

The first guess was that this is the same fault, but at 404 MiB no page was free. The active heap had 368 MiB, and all accounts together about 95. It had followed one account:

| `new_file_bytes`, MiB | 3 | 6 | 7 | 8 | 9 |
|---|---|---|---|---|---|
| Active heap, MiB | 204 | 253 | 283 | 311 | 370 |

A downloaded layer waits in that account for the disk, and was charged its length. But a body that arrived in one chunk was a slice of the HTTP connection's receive buffer, and kept all of it
allocated. Such a body is now copied (`a_short_body_does_not_retain_the_receive_buffer`), and each waiting file is charged an estimated 8 KiB for its task.
This cause rests on the correlation and on the code. The runs above preceded its fix.

With that fix, five runs peaked at 231, 244, 257, 220 and 238 MiB. The third had 36 MiB of file-backed pages. The runs were concurrent: the second reported ports in use, and the fourth ended early because its proxy had exited.
