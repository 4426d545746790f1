# The page directory

## Problem

On `reference-production`, release 0.5.0 needed 7.7 of its 8 cores, where a bare program with the same system calls needs 3.45. Finding and decoding pages took 1.74 of them.
The profile was flat, because the time went to dependent loads from memory, at 280 ns each, or 540 ns without huge pages. A read made 4.0 cache lookups with a lock each, 0.8 insertions and 0.44 searches of the layer map.

The [page table](page-table.md) had only the LSN of each page's last write. It spared the search for a current [cached version](page-versions.md), but not for a miss, a changed page or a read of history.

## Options

| Option | Evidence | Verdict |
|---|---|---|
| Further local fixes of the search | Two rounds of them gained nothing. | Rejected |
| Addresses in the page table, without records | Not built. A page with one later record would still search, and most that are read have one. | Rejected |
| **An entry per page with its base's address, its cached copy and all later records** | A prototype saved 0.9 cores at 90,000 reads/s, and had about 0.05 searches per read. | Chosen |
| The prototype as it was: dense, with tails that are never evicted | The kernel killed it at its memory limit in two of three runs. | Rejected |
| Tails for busy databases too | They would copy 200 MB/s for 7,000 reads/s. | Pinned pages instead |
| No pinned pages | One noisy run at 60% load needed 0.2 more cores, and 437 instead of 256 MB/s of disk reads. | Rejected |

## Decisions

The alternatives in this section were reasoned about and not measured.

**An entry is a fact, so nothing is invalidated.** It says what the page is from one LSN through another. Flushes, merges, images and erasures cannot make that wrong. They can only make an address useless, and its weak
reference to the layer shows that. A change that bypasses the tail raises one LSN, which ends the ranges of all entries at once; the next read of a page searches from its end, and reopens it.
The prototype instead disabled a directory for good at the first change of the page count.

**The base may be unknown.** A new leaf records the tails of its 30 pages before anyone has read them. A later miss searches only at the start of the tail, and usually finds one image.
Without that, the first read of a cold page would need a chunk from each delta.

**A miss restores an evicted tail.** Its chunks are copied back if they are at most half a page, so the next miss is one block again. Otherwise the result becomes the base.

**A folded page is an image in the tail.** The prototype had a second slot for the result of a long replay. As an ordinary image record it needs no field, and no rule of its own for reads of history.
That freed the word for the reference to the layer, which the prototype had kept in a global table that was never cleaned.

**Each entry has a lock of one byte.** The goal was no lock at all. But a read writes its entry's cache line anyway, to count itself, so the lock adds no miss. A sequence lock would read buffers that are being freed,
and epochs would delay frees, which the memory limit and the arena's evacuation cannot accept. A read that does not get the lock within 30 µs searches instead. The only unsafe code is the arena's buffer of one word.

**Tables only gain leaves.** A slot with an `ArcSwap` would allow removals, but each store and each drop of one visits all threads. So slots are set once, and a table is replaced when a quarter of its leaves are unused.
A leaf has 30 entries, because 32 and a header would need an allocation of 2.5 KiB.

**One capacity, two evictors.** Blocks and entries are both scored in disk reads per second and byte. The next victim comes from the side whose last victims were worth less. A sweep visits one leaf and uses a threshold,
because the lowest of a sample from one leaf would evict hot pages of a hot database. Pinned pages are only valued highly, so that real pressure can evict them and they need no budget.

**Images copy on write.** An image needs the pinned pages at its LSN while flushes change them in place. Copying all of them first would hold a second copy of each partition, so a flush copies only a page that the image has not read yet.

**What stayed.** The block cache keeps the pages of new, loaded and inherited files, because followers, promotions and branches share them by layer id. A first read moves a page from there to the directory.
Chunk groups stay for the deltas of databases that have no leaf yet, such as those of a follower. The cache's read history is gone, since the entries count misses.

## Mistakes

- The first version trusted a search's result down to the LSN of its image. But below `oldest_lsn` the map may lack shrinks, and a read that had checked the older `oldest_lsn` could have used the entry. Ranges now start no lower.
- A read first advanced a pinned page like any other. That would have moved the hottest pages past the LSN of the next image.
- The load of pinned pages checked the page count before its task started, and read it again in the task. In seed 285 of the random test, the database grew to 2^64 - 1 pages in between, and the load never ended.
- A leaf was first evicted only once it was empty. In a sparse database, a tail of 64 bytes that had been read once scored as high as a hot page, and kept 2 KiB alive. Hot pages were evicted instead: 210 of their
  16,000 reads searched in a test. I first blamed the speed at which the threshold adapts, and changing that gave 223. Now a leaf is also scored as a whole, and only the first 16 reads search.
- The range check ran before each search, and took a third as long as the search. Only a page of zeros can be above the page count, so only that result is checked.
