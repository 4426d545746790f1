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
