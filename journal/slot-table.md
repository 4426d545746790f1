# Cache lookups without a shared lock

## Problem

Lookups in the cache's hash table took 0.37 CPUs on `reference-disk`, and [eviction and insertion](page-table.md#where-the-time-goes-now) 0.28. Every lookup, including each miss,
writes the lock of its shard, and then loads the control bytes and the slot.

## Options

| Option | Verdict |
|---|---|
| Versions in each database's page table | It needs its own eviction and evacuation, and does nothing for index blocks and chunks. Not built. |
| Buckets whose address follows from the hash, and slots that never move and have their own lock | A miss reads one CPU cache line, and a hit that and its slot. Built, and reverted. |

The commit "Look up cache entries without a shared lock" has the code. **Its unit tests, the engine tests and the simulation have not been run on it.**

## Measurement

One run each of the first 18 s of `reference-disk`, without followers, events or link-time optimization, beside compilers. The figures are CPUs, from 11 s of `perf record`.
**Both runs had a backlog, with a read p99 of 8 s**, so they show the overloaded state. Neither had a wrong answer in 136,618 compared pages.

| | Sharded hash table | Slot table |
|---|---|---|
| The whole server | 7.60 | 7.43 |
| All symbols of the cache module | 0.57 | 0.51 |
| Of those, `read_entry` where it is not inlined | 0.30 | 0.23 |
| Of those, `find_version_entry`: flushes and completed disk reads | 0.06 | 0.05 |
| `LayerStore::find_version`: the first lookup of each read | 0.09 | 0.09 |
| `visit_chunks`: the search of a layer's index | 0.18 | 0.19 |
| `search_map`, `search_memory_layer` and `search_file` | 0.20 | 0.20 |
| Allocating and freeing extents | 0.10 | 0.11 |
| `memmove` | 0.25 | 0.26 |
| CPU time per operation, µs | 45.9 | 45.6 |

The guess had been a gain of 0.2 CPUs. One pair of runs cannot distinguish 0.06 from noise, and that does not justify replacing a library's table by one of our own.

## What it suggests

- The lock is probably not the main cost: `find_version` is no cheaper without it. The dependent loads of the bucket, the slot and the reference count remain, and `look_up_pages`
  prefetches nothing for a read of one page.
- The two functions that look up versions take only 0.15 CPUs. If `read_entry` is inlined in them, that bounds the gain of versions in the page table, and its other 0.30 are
  lookups of blocks. The profiles have no call graphs to confirm this.
- Under a backlog, searches and those lookups take about 0.7 CPUs. So the next step is fewer searched layers and index blocks per read, for example through the disk address of each page's image.
  Whether delayed reads of busy databases cause most of them has still not been counted.
