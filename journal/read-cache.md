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

LZ4 per chunk was first off: in one overloaded run of `reference-disk`, bulk commits fell as far behind with
it as without (p99 21 s against 19 s). That run could not show a gain. It is now on; see
[disk-footprint.md](disk-footprint.md).
