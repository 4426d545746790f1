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

## Measurements

`reference-production` ran on a quiet machine, alternately with release 0.5.0. The new build has the directory and the [read loop](read-loop.md) together. I did not measure the directory by itself.

| | Release 0.5.0 | Directory and read loop |
|---|---|---|
| CPU time per operation, µs | 50; 51; 49 | 47; 46; 44 |
| Read p99, ms | 603; 6,152; 1,581 | 280; 143; 259 |
| Blocks read from the disk, millions | 3.18; 3.43; 3.02 | 2.88; 3.00; 2.84 |
| Searches per read | 0.44, in an earlier profile | 0.13 |
| Steal time, s | 0.9; 2.5; 0.7 | 28; 5.0; 0.5 |

**The targets of 2 ms and 5 cores are missed.** The calmest run used 6.2 to 6.9 cores. Its median second had a p99 of 1.5 ms, and its slow seconds were the first four and those of the busy move.
Most searches are the first miss of a page; the prototype resolved 64 pages at once. The directory had 1.2 GB of the cache's 1.3 at the end of a run.

In a profile on a busy machine, seconds 15 to 50, the directory's own functions took about 0.3 cores, the searches 0.1, and lookups in the block cache 0.07. The rest of the 6.1 cores is mostly the kernel (3.3) and ingest.
Half of the directory's time is waiting for the slot and then the entry of a page. In the first two seconds, searches, block lookups and evictions take 0.5 cores more.

## Hours instead of a minute

A run of 60 s hides what happens when the tails outgrow the cache. So I ran the engine for a simulated hour: one database of 8,192 pages of 8 KiB, a cache of 9 MiB, 1,000 reads and 200 records per second with the skew
and record sizes of `reference-production`, and a flush every 15 s. The memory leveled off, but the disk reads did not. Merges kept the number of runs low, so no image was ever due.

| Blocks read per page read | Minute 2 | 8 | 10 | 30 | 50 | Uploaded in 50 minutes |
|---|---|---|---|---|---|---|
| Images by the size and number of deltas | 0.42 | 0.78 | 1.07 | 2.85 | 3.95 | 294 MB |
| **Also by avoidable reads** | 0.42 | 0.78 | 0.60 | 0.46 | 0.44 | 481 MB |

A miss now counts the chunks that it has read beyond the first. A partition gets an image once those are two per page. The result is a cycle of ten minutes between 0.40 and 0.93, with a mean of 0.60.
It costs 64% more uploads, and as much more stored history. I tried no other factor, and did not run release 0.5.0 or a real server for that long.

## Mistakes

- The first version trusted a search's result down to the LSN of its image. But below `oldest_lsn` the map may lack shrinks, and a read that had checked the older `oldest_lsn` could have used the entry. Ranges now start no lower.
- A read first advanced a pinned page like any other. That would have moved the hottest pages past the LSN of the next image.
- The load of pinned pages checked the page count before its task started, and read it again in the task. In seed 285 of the random test, the database grew to 2^64 - 1 pages in between, and the load never ended.
- A leaf was first evicted only once it was empty. In a sparse database, a tail of 64 bytes that had been read once scored as high as a hot page, and kept 2 KiB alive. Hot pages were evicted instead: 210 of their
  16,000 reads searched in a test. I first blamed the speed at which the threshold adapts, and changing that gave 223. Now a leaf is also scored as a whole, and only the first 16 reads search.
- That load also took an entry's page at the end of its range, where the applier may have appended only some records of a commit. A review found it; it needs two preemptions and was not reproduced. Every copy of a page is now at a durable LSN.
- I expected that scaling the read counts by their database's current rate would shorten the rise of misses after a shift of the load. It gave no measurable gain: 58, 48, 45 and 44 thousand misses in the four seconds after
  a shift, against 52, 49, 46 and 44 with a cache that was 50 MB larger. It stayed, because it also gives a new database its short window.
- The range check ran before each search, and took a third as long as the search. Only a page of zeros can be above the page count, so only that result is checked.
