# The page table, and misses that search once

The [page directory](page-directory.md) has replaced this design.

## Problem

Every hit loaded the layer map and searched the memory layers, only to learn that its [version](page-versions.md) was still current. A miss searched three times and inserted twice.
Lookups, searches, admission and eviction took 0.76 CPUs on `reference-disk`, where the budget was 0.15.

## Options

| Option | Verdict |
|---|---|
| A radix tree whose entries have the last write, the cache slot, the disk address and the checksum | Page numbers are sparse, so its nodes need reclamation, and compaction and eviction must invalidate it. An address helps only if the page has no record above its image, for an estimated 0.07 CPU. Not built. |
| **A direct-mapped array of upper bounds on the last write** | Chosen. Only the applier writes it, and a bound that is too high costs one search. A commit that it is not told about counts as a write of every page. |
| **Suspend the search that lacks one chunk** | Chosen. It also covers pages with records, and reads of history. |

Two mistakes were found by reading, before any test ran:

- A suspended search can complete after its version has been replaced by an older one. Extending "the cached version" would then have given the old content a new LSN. A version is now extended only if its LSNs overlap the result's.
- An erasure may store an expired page in a layer above its last write, so layers are skipped only above `oldest_lsn`.

A debug build compares each result with a search that uses neither the table nor a version, if that needs no I/O. The random histories complete planned reads several steps after their lookup.

## Where the time goes now

The gain of the table alone was not measured: the shared machine was overloaded with and without it. This profile is from an otherwise idle 32-core machine, with the table and the [arena](arena.md),
before connections used suspended searches and before admission control. It has the symbols above 0.009 CPUs.

| Work | CPUs |
|---|---|
| Lookups in the cache's hash table, at an estimated 1 µs each | 0.37 |
| Eviction, insertion, and allocating and freeing extents | 0.28 |
| Searches | 0.18 |
| Replay | 0.07 |
| `memmove` and LZ4 compression, including those of ingest | 0.33 and 0.14 |

So the budget is still missed by about 0.7 CPUs. The guess had been 0.25 µs per lookup, and that reads made most of them. Flushes of the five busy databases make about as many.
Eight adjacent pages therefore now share a shard, which was not measured alone. Versions that are held in the table itself would remove those lookups, and are the next step.

## Admission

Every miss inserted its page, and most were evicted before their next read. This simulation has the reads of `reference-disk` without the busy databases and without shifts:
767,000 pages, of which 160,000 fit, from 3 s to 40 s. A cache that knew all rates would miss 25,100 times per second.

| Policy | Misses/s | Insertions/s |
|---|---|---|
| Insert every miss | 30,000 | 30,000 |
| Count the reads of uncached pages, and admit above the victims' rate | 29,400 | 10,400 |
| The same without the minimum rate of a recently read entry | 29,200 | 12,000 |
| That, admitting above 1.5 times the victims' rate | 29,300 | 6,600 |
| The lowest of six other settings of the prior, the factor and the sample | 28,700 | 8,300 |

The history was expected to save up to 8% of the misses, and saves 2 to 4%. Its gain is the insertions. The cache now has the history and the factor 1.5, with the former estimator.

Two alternating pairs of `reference-disk`, with followers and suspended searches in use, showed no gain in latency, and do not rule out a loss:

| | Without admission | With admission and shared shards |
|---|---|---|
| Read p99, ms | 26; 19,506 | 25,104, with timeouts; 13,106 |
| Steal time, s | 0.5; 0.3 | 2.6; 13.1 |
| Read by compaction, MB/s | 15; 63 | 90; 76 |
| Eviction, insertion, allocation and history in the second run, CPUs | 0.17 | 0.12 |

## What still limits it

The load is metastable. The one good run above had a p99 of 1.4 to 3 ms in about half of its seconds, with the reactors at 85%. The others fell behind and did not recover, and their profiles have
about twice the time in searches. The likely cause, which has not been confirmed, is that a delayed read keeps its LSN. It then needs an older version than the cached one, which in a busy database
takes a chunk from every delta. With one seed, both builds fell behind in second 8, for an unknown reason. Both also had a fault that moved busy connections back and forth between reactors.

Compaction's reads show that maintained versions were also lost in those runs. A flush removed each version and then had to win admission for it again, so it now always puts back one that it has
replayed in place. That has not been measured.
