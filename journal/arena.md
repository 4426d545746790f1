# The arena

## Problem

The cache shared jemalloc's heap with every buffer. Evicted pages left holes that no large allocation could use, so the server kept 382 of 2,048 MiB as margins,
swept and defragmented the cache by address, and [blocked allocations during a purge](heap-limit.md).

## Options

| Option | Verdict |
|---|---|
| A log-structured cache, which copies the hot entries of each reclaimed segment | No holes, but an estimated 500 MB/s of copies at 55,000 insertions/s. Not built. |
| Entries as chains of equal cells | No holes, but every hit gathers its page, and I/O buffers need contiguous memory anyway. Not built. |
| Slabs with a mutex per size class | A preempted holder would stall every reactor, as jemalloc's lock did. Not built. |
| **Lock-free slabs of 256 KiB, which the cache evacuates on demand** | Chosen. Nothing is copied while the mix of sizes is stable. |

The arena is not registered with io_uring. That would fault in and pin all of it, and a read into a slab that had been returned to the kernel would go to the former pages.

The first plan was a fixed arena beside a fixed heap. But one commit, a replay or an outage may still take most of the memory on the heap, so the arena's limit follows what the
rest of the process leaves. The allocator's commit hook stays as the bound for bursts. It now takes slabs from the arena, and waits for a purge only if the cache is empty.

## Result

Alternating runs of 25 or 30 s on an otherwise idle 32-core machine, with under 2 s of steal time each. Both builds have the [page table](page-table.md), and commits and new files in the arena.

| `reference-disk` | Cache on the heap | Cache in the arena |
|---|---|---|
| Cache at the end, of 2,048 MiB | 972; 901 | 1,453; 1,449 |
| Disk reads/s | 52,600; 50,200 | 43,400; 43,700 |
| Read by compaction, MB/s | 48; 45 | 20; 24 |
| CPU per operation, µs | 46.8; 47.5 | 44.4; 44.7 |
| Read p99 with the cold first seconds, ms | 839; 5,521 | 101; 45 |
| Peak charge of the cgroup, MiB | 2,048; 2,048 | 1,948; 1,952 |
| Memory in huge pages, first run, MiB | 10 | 1,378 |

One run of `reference-resident` had a read p99 of 892 ms before and 0.56 ms after. The first column overstates the gain over 0.3.0: that intermediate build populated a heap of the former size
beside the arena, so it reached the limit and purged. The second column also has uncompressed hot pages, which were not measured alone.

The heap had about 295 MiB at 2 GiB, of which 45 to 60 were free, and 606 MiB at 16 GiB. Allocations waited 0.2 and 0.7 ms in a whole run, where they had waited up to 1.1 s.
The reads still missed their threshold: most seconds had a p99 of 2 to 10 ms, with the reactors at 96%.

## What went wrong

- Reserving the heap's addresses made jemalloc count all of them as committed, which left the arena nothing until the first purge. The range is now purged at once.
- After the initial load, 245 MiB of free heap stayed out of the cache for 10 s, just when it was cold. Free pages are now returned after 2 to 4 s. Neither fix is in the runs above.
- A `Bytes` over an extent can never become mutable again, so a flush would have copied each maintained page twice, for an estimated 0.14 CPU. `SharedBuffer` lets it replay in place.
- A block and the version made from it share one extent, so an extent needs two tags for an evacuation to find both.
- A page in the buffer of a slow connection kept its whole slab resident. Above the limit, the free extents of such a slab are now returned too.
- The one purge after the initial load coincides with a read p99 of 76 to 458 ms for a second or two, in each of three runs, and the spike moved when the purge did. Whether splitting huge pages
  or the faults that follow cause it is not known. The purge gives the cache about 150 MiB.

## Small limits

Servers with a limit of 256 MiB ran 120 databases for 60 s under random faults, with 2% large commits, as release builds on a saturated host. The highest resident sizes of the runs were 215, 219, 212, 215 and 213 MiB,
and no answer was wrong. The fourth run failed its check of recovery, and so had no final audit: no server had a sentinel file left, and the cluster waited for `cluster accept-store`. The [earlier runs](heap-limit.md#small-limits) that reached 257 MiB had debug builds, and the cache on the heap. The known issue was removed on that evidence.
