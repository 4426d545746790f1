# What the read cache holds

## Problem

On `reference-resident`, finding a cached page took 22% of the server's CPU, about 10 µs per read.
The work was cache misses: for each file, three lookups (summary, index block, chunk) and a binary
search, and a read searches several files.

## Options

| Option | Verdict |
|---|---|
| A cache of the latest version of each page, in front of the blocks | Needs revalidation after each flush, does not serve past LSNs, and holds unchanged pages twice. Not built then; [page versions](page-versions.md) are a later form. |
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

LZ4 per chunk was first off: in one overloaded run of `reference-disk`, bulk commits fell as far behind with
it as without (p99 21 s against 19 s). That run could not show a gain. It is now on; see
[disk-footprint.md](disk-footprint.md).

## One cache that evicts by expected reads per byte

There were two caches from `quick_cache`, with a fixed fifth of the memory for small blocks, two admission modes and two tuned sizes of the
protected part. Blocks of merged, superseded and flushed layers stayed until they aged out. No library that was examined weighs an entry's
size against its hits, or takes an estimate for a new entry.

The replacement estimates each entry's read rate as `(hits + a) / (age + a / prior)`, bounded by its idle time, and evicts the lowest rate per
byte among a few adjacent slots. This simulation has the reads of `reference-disk` without the busy databases, with uniformly drawn database sizes
(930,000 pages), equal entry sizes and a cache that starts full of unread pages:

| Policy | Pages cached | Misses/s from 3 s on | In seconds 1, 2 and 3, thousands |
|---|---|---|---|
| `quick_cache` | 133,000 | 42,500 | 64, 57, 53 |
| `quick_cache` | 220,000 | 31,600 | 55, 49, 45 |
| Sampling 8, no prior, `a` = 1 | 220,000 | 33,900 | 48, 41, 38 |
| Sampling 8, the database's rate per page as the prior, `a` = 1 | 220,000 | 31,200 | 48, 41, 37 |
| **Sampling 16, the same prior, `a` = 0.5** | 220,000 | 30,400 | 48, 41, 37 |

So capacity gives 26%, and the policy 4%, or 17% while the cache warms up. Without the prior, sampling is worse than the library. The reason
for the change is the capacity that one pool frees.

## Chunk groups

A read of a rarely written page in a busy database needs a chunk of a few hundred bytes from each of up to 16 deltas. By a model of `reference-disk`, that is
28,000 disk reads/s if no chunk is cached. An entry for each chunk needs 70,000 insertions/s, with 192 bytes of overhead each.

| Option | Verdict |
|---|---|
| Keep the busy databases' pages current at each flush | An estimated 335 MB and 20 s of warm-up, and no help for history. Not built. |
| **One entry for the small chunks of each 16 KiB of a new file, as stored** | Chosen. A page miss then took 1.0 to 1.3 disk reads while compaction kept up. Not measured by itself. |

A miss does not bring a group back, so eviction counts it three times. In a full cache, a reconstructed page is kept only if the work that it saves is
worth more than the disk reads of what it would displace.
