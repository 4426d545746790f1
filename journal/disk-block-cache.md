# Whole files or blocks on the local disk

## Problem

The local disk held only whole layer files. If the working set is a part of every file, a disk of a quarter of the data serves a quarter of the misses, even
when the working set would fit. The first runs of such a workload also showed that downloads never ended: 8 to 17 GB into a disk of 1 GiB. Recency has a resolution of one second,
so when every file was read more often than that, every layer looked four times as busy as its victim.

## Forms of a block cache

| Form | Verdict |
|---|---|
| One preallocated file for all databases | Not built. A shutdown would have to stop writes to a shared file, and erasure would have to find and overwrite slots. |
| A sparse copy of each layer, with a bitmap | Not built. A block of 8 KiB that is not aligned occupies 12, and a file's length no longer says what it occupies. |
| **An append-only file for each layer, with an index in memory** | Built. It is a local file like any other, so shutdown, eviction and erasure needed no new rule. |

Each append rewrites the incomplete last sector, so blocks need no padding. The index costs at most 30 bytes per block, within a 32nd of the memory. A block is admitted on
its second read from the store, if it is read four times as often per byte as the least useful eighth of the disk. Eviction compares both kinds of copies by reads per byte.

## Comparison

Each value is one run on a fresh seed, on virtual machines with 8 cores: 4 for the server and 1 for the object server, which bursts of reads saturate. Steal time was up to 80 s per run,
so the counts are more reliable than the times. *Whole files* is the commit "Rank busy local files by their rate of disk reads". *Blocks only* was the combination with downloads
turned off, and with every block admitted while the disk had room.

| | Before | Whole files | Blocks only | **Both** |
|---|---|---|---|---|
| `skew-within-files`: mean of hot reads in the last 30 s, ms | 2.7; 3.3; 3.4 | 2.9; 3.1 | 0.91 | 0.97; 1.05; 1.10 |
| Its reads from the store, thousands | 311; 312; 332 | 307; 314 | 196 | 190; 191; 197 |
| Its downloads, GB | 8.3; 8.3; 9.6 | 1.4; 1.8 | 0 | 0.73; 0.74; 0.79 |
| The same with Zipf 0.9 and twice the rate, 90 s: reads from the store, thousands | 288; 904 | 288 | 272 | 273; 286; 342 |
| `small-disk`: p99 of hot reads from 4 s after a shift, ms | 0.7; 1.1; 2.4; 2.4 | 2.2; 2.7 | 8,655; 11,617 | 0.4 to 4.2 in seven runs |
| Its mean of all hot reads, ms | 16; 22; 25; 41 | 11; 30 | 2,228; 5,324 | 13 to 57 |
| `beyond-disk`: median of archive reads, ms | 32; 34 | 31; 32 | 31; 32 | 31 to 32 in five runs |

Whole files fill a disk with several hundred times fewer requests, which decides after a shift of the working set. Blocks use its space better, which decides in the long run. The combination
is the default. With Zipf 0.9, memory has the head of the distribution and 90 s are too short to see the rest twice, so blocks gain 5% at best.

## Cold data larger than the disk

In `beyond-disk`, reads of the first 8 s waited 23 to 30 s, and some timed out. Every layer was cold and saw an empty disk, so all 6.7 GB were queued for a disk of 2 GiB,
and their readers waited in that queue. Queued downloads now count as used space, and a reader does not wait behind more than half of the memory's worth of them.
Downloads fell to 2.3 GB, and the p99 of the whole run from 23 to 30 s to 0.1 to 0.3 s. The `beyond-disk` runs of whole files and of both include this. Reads of the first 2 s still waited up to 4.4 s.

## Overload of the store

At twice the rate of `skew-within-files`, the object server's CPU saturated. The first version of the combination then collapsed in both runs, and the earlier code in one of two.
Each refused read cost a task on the foreground threads, and each resend counted as demand for a download, which loaded the store further. Reads are now refused on the reactor. Two more runs
had hot means of 1.1 ms, with 2.3 and 3.5 GB of downloads.

Counting only successful reads cut those downloads to 0.8 GB, but delayed the useful ones: that run had timeouts, and one of `small-disk` had a mean of 158 ms. It was dropped.

`roofline/over-disk` asks such a store for about 8,000 reads/s in its last step. The mean was 1 to 2.6 s before and after these changes.

## Scans of the store

A streamed commit of 16 GiB ran at 120 MB/s until a local disk of 20 GiB was full, and then at 2.2 MB/s: one window of 96 KiB per round trip. A first read-ahead did not help, because it divided
its memory among all 113 inputs of the merge, and in that run only one was active at a time. It now divides it among the inputs that are being read. The next run, whose
pages came in another order, kept about 100 MB/s and finished in 514 s.

## Limits

A restart or a move loses the block files, since their index is only in memory. Compaction does not read them. A block file is evicted whole.

## Other capacity runs

[docs/performance.md](../docs/performance.md#capacity) has the latest runs. In earlier builds, the p99 of bulk commits was 5.4 s in `many-databases`, while its small databases were flushed, and 1.5 s in `few-databases`.
Several changes lie between those runs and the later ones, so the cause of the gain is not known. `large-server` first had 200,000 reads/s, at which its generator lagged by 0.4 s.
