# What the read cache holds

## Problem

On `reference-resident`, finding a cached page took 22% of the server's CPU, about 10 µs per read.
The work was cache misses: for each file, three lookups (summary, index block, chunk) and a binary
search, and a read searches several files.

## Options

| Option | Verdict |
|---|---|
| A cache of the latest version of each page, in front of the blocks | Needs revalidation after each flush, does not serve past LSNs, and holds unchanged pages twice. Not built. |
| Pointers from each index entry to its cached chunk, with epoch reclamation | Fewest misses, but needs a replacement policy and unsafe code of our own. Not built. |
| **Key a page by "its state after its last change in this file"** | Chosen. |

The chosen key needs no index and never goes stale. A stored image and a reconstructed page share it,
so the block cache and the page cache are one, and nothing is held twice. Two smaller changes came
first: a Bloom filter in each summary, and keeping the summary with its layer handle.

Shares of the server's CPU in one profile each, on a shared machine:

| | Cache lookups | File search |
|---|---|---|
| Before | 10.7% | 4.5% |
| With all three | 4.9% | 2.0% |

A reconstructed page is kept only if it took three chunks or a dozen records. It occupies as much memory
as a page that would otherwise need a disk read. `--page-cache false` keeps none.

## Compression

LZ4 per chunk is built and off. The reference data is 30% compressible, but that workload is short of CPU
as well as of disk. In one run of `reference-disk` with it, bulk commits fell as far behind as without
(p99 21 s against 19 s), even with the objects on tmpfs. That is not a comparison on which to change the
default. It should pay for data that compresses well, or where stored bytes cost more than CPU.

## Scans and downloads

The cache was assumed to resist scans, since new pages enter a probationary queue. The `working-set`
benchmark showed otherwise. It reads a working set slowly, scans a cold database of five times the
cache for 35 s, and counts the working set's misses afterwards. One run each:

| Variant | Layers | Misses |
|---|---|---|
| As it was; the working set was nine tenths of the cache, not two thirds | 21 MiB | 61% |
| The search after a fetch does not count the fetched page as used | 21 MiB | 0% |
| The same | 1 MiB | 72% |
| **And a download's pages enter only free space** | 1 MiB | 0.3% |

Both faults were a second use that was none. A download put its pages on probation if the file was
under 1/256 of the cache, and the scan's one read then promoted each. With 8 GiB of cache that is every
file, so the benchmark now uses small layers. Flushes and the prefetch of a move still use probation.
So do objects of up to 256 KiB, and a scan of many tiny cold databases can still displace the working set.
