# Page versions, and databases that overwrite themselves

The [page directory](page-directory.md) has replaced this design.

## Problem

On `reference-disk` the reactors were 88% busy. Finding pages took about 1.5 of their 5.6 CPUs, nearly all in CPU cache misses: a read made three cache
lookups in each delta above its page's image. An image of a partition also made all of its cached pages useless at once.

A run without the 7,000 reads/s of the five busy databases had 37,000 disk reads/s, against 55,000. So 5% of the reads caused a third of the disk reads.
Their images also read every delta back, at 140 to 170 MB/s.

## Options

| Option | Verdict |
|---|---|
| A table of each page's last write, updated by ingest | It saves an estimated 0.1 CPU over checking the memory layer, and needs memory per database. Not built. |
| A small entry per page that points to its image and holds the later records | Such entries would take about a tenth of the cache. Not built. |
| **The newest version of a page, with its range of LSNs, which a search treats as an image** | Chosen. Nothing invalidates it, so ingest is unchanged. |
| Keep a busy database's pages current and compressed | An estimated 0.5 CPU for compression. Not built. |
| **Keep them current and uncompressed, in the flush** | Chosen. It occupies 330 MiB here. |

A flush moves the versions past the LSN of an image that is being built. An image step therefore pins them between two flushes.

## What each change gave

Each row is one local run of 20 to 60 s without link-time optimization, beside compilers, and includes the rows above it and unrelated changes.
Steal time varied from 1 to 52 s, so counts are firmer than times.

| Change | Disk reads/s | Read for images, MB/s | Observation |
|---|---|---|---|
| None | 52,000 | 156 | Cache lookups take 0.48 CPU. |
| Versions, and spaced background transfers | 52,000 | 167 | Lookups take about 0.38 CPU. The guess had been a saving of 0.8 in all; it was 0.3. |
| Flushes maintain versions | 57,000 | 149 | Worse. See below. |
| Defragmentation, one scan when maintenance starts, no merges below a coming image | 50,000 | 35 | Most seconds have a p99 of 0.6 to 2 ms. |
| Connections spread when lent CPUs return | | | p99 1.6 ms for medium and 3.3 ms for large databases, with one backlog of 6 s. |

**Why maintenance first failed.** The cache had to replace 330 MiB of compressed pages of 6 KiB by pages of 8 KiB. A few hot entries in each slab probably kept it
allocated: the process withheld up to 645 MiB, and the cache fell to 733 MiB. The sweep by address then evicted the maintained pages, which were the newest.
Now the highest entries of each size are copied into lower slabs, and a sweep needs a loss of a fifth. The most withheld fell to 414 MiB.

**Lending CPUs.** Letting reactors at 50% load lend CPUs gave `reference-resident` a worst second of 6, 21 and 7 ms. The limit is now 25%, and a quiet run had 0.37 ms.
The overload workloads were measured with the earlier limit.

## On a machine that runs nothing else

Its CPUs are slower, and the gain does not suffice there. These are full runs, with p99 in ms. The first two columns ran alternately, and so did the next two.

| | 1bc787c, versions | 8f1f7a7, maintenance | 0.1.0 | 3846cd4 | 6ec23fb |
|---|---|---|---|---|---|
| Large reads | 13,900; 11,300; 17,500 | 6,770; 30,000; 17,000 | 15; 21; 12 | 6.9; 505; 5,310 | 30,000; 313; 1,847 |
| Medium reads | 308; 376; 9,050 | 606; 145; 16 | 12; 13; 11 | 2.5; 5.6; 15 | 8,429; 8.4; 211 |
| Small reads | 17; 20; 34 | 204; 9.7; 6.9 | 12; 12; 11 | 2.2; 4.1; 7.4 | 20; 3.5; 12 |
| Bulk commits | 7,900; 1,250; 5,310 | 2,970; 12,000; 1,650 | 30,000 | 199; 184; 10,140 | 30,000; 2,897; 2,906 |
| Steal time, s | 25; 5.7; 13 | 2.7; 9.5; 17 | | 0.2; 0.2; 0.5 | 110; 0.2; 0.4 |

The last two columns are from different machines. Between them came block files, replay in slices and the accounting of failed lookups, and a regression
among those has not been ruled out.

## What still limits it

- The server uses 6.8 to 7.3 of its 8 CPUs. In slow seconds, every function that misses the CPU caches is slower by half, which points to the host's memory.
- A backlog of the cold first second lasts 2 to 6 s, while the maintained pages are also being loaded.
- Only the heaviest databases' reads yield. Slowing the bulk senders, as 0.1.0 did, keeps reads near 15 ms.
- The cache has 56% of the memory. Unflushed commits take 170 MiB, and the margins of the heap 380 MiB.
- Reads of a busy database's history cause about 8,000 disk reads/s.
- With all data in memory, reads at past LSNs have a p99 of 0.35 to 0.42 ms on a quiet host, against 0.23 to 0.28 ms in 0.1.0. Reads of the latest version no longer leave bases for them.
