# Compaction of large and sparse databases

## Uniform small writes to 10 GiB

The goal was 40 MB/s of uniform 128-byte writes with 2 GiB of memory, on a store with 30 ms of latency, and at most 3 disk reads per uncached page.
Release 0.1.0 sustained 11 MB/s.

Such a database has about 490 partitions, and each page changes every 4 s. So every run that covers more than a few seconds has a chunk of every page, and
page filters do not help. `compare_policies_under_uniform_writes` runs the real engine for 300 simulated seconds, with sizes and the rate divided by 128.
CPU time, bandwidth and the store's tail latency cost nothing there. All history is retained.

| Runs per merge | Image after this many runs | Bytes written per record byte | Files per page read | Bytes stored per log byte | PUT/s |
|---|---|---|---|---|---|
| 4 (before) | 24 | 4.95 | 5.9 | 1.02 | 322 |
| **8** | **24** | **3.86** | **6.4** | **1.02** | **167** |
| 4 | 9 | 5.70 | 4.2 | 1.49 | 326 |
| 8 | 9 | 5.56 | 4.4 | 2.13 | 171 |
| 4 | 6 | 7.76 | 3.2 | 2.80 | 334 |

All five keep up. Three reads per page need an image of the whole database about every minute, which breaks the bounds of four times the log on writes and twice on space.
Eight runs per merge is the only row within both, so **the goal for reads is missed**. It applies above 128 partitions, so smaller databases write what they did. The first
two rows make no image within the run, so their reads keep growing after it, towards the limit of 24 runs.

Jobs now run in batches that share their uploads and one manifest update. The guess was that one CAS per job limited the rate. The model did not confirm that: with
one job at a time it also kept up for the 100 s that were tried. What batches gain by themselves was not measured.

With 10 s of retention and 4 runs per merge, writes were 11.3 times the log, at 3.7 files per read. Garbage collection tolerates only a sixteenth of an image, so it rewrites the database
continually. That is the price of the bound on stored bytes, and was left as it is.

One real run had a quarter of the size and the rate, 1 GiB of memory, 35 s, and a busy machine. It kept up with 1.4 CPUs, and the read p99 was 36 ms, where a bare socket's was 3.9 ms.
Inserting small chunks into the block cache led its profile; they have since been grouped. `workloads/cost/uniform-writes.toml` has the full size, and has not been run.

## Sparse pages

Writes of 16 bytes to pages of 64 KiB made images whose files and partitions were counted in whole pages.

| Option | Verdict |
|---|---|
| No image while it is far larger than the deltas, and merges of any size instead | Retention and explicit compaction still need images. A merge that splits a partition leaves concurrent flushes spanning both halves, and nothing can merge those. |
| Size the image files by their compressed bytes | Each page is still compressed and decompressed whole. |
| **Store a sparse page as writes to zeros, and size files by that** | Chosen. It needs format version 2, so it starts at finalization. |

4,000 writes to 1,000 pages gave 493 images and 592 KB of uploads, and now give 3 and 318 KB. Ten times the writes and pages give 53 images and 5.7 MB. That is 18 times
as much, probably because the smaller run ends before its first background image. Making an image still builds each page in memory.

## Garbage collection

Each step visited every partition and file. Files are now ordered by their end LSN, and the map remembers through which LSN they have been examined. A step looks only at the
partitions of files that have expired since. The periodic erasure still examines all.

## Long replays in files

A flush adds no image if it would have to download the page. A read then replayed any number of `copy` records without yielding. It now counts the bytes that it copies, and after
16 MiB hands the rest to its block source, like a missing block. A limit on the size of the records would also have sent ordinary hot pages that way.
