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
Inserting small chunks into the block cache led its profile; they have since been grouped.

### At full size

These runs of `workloads/cost/uniform-writes.toml` were on virtual machines with 8 cores, one run for each row. Those of 600 s had six object servers on other machines.
The model had missed two limits, because bandwidth and CPU time cost nothing in it.

**A flush used one connection.** Flushes are serial, and at 90 MB/s the upload took most of the time in which the next layer fills. Commits fell behind by 8 to 10 s within
240 s, and timed out in the longer runs. Unpartitioned files are now a quarter of the target size, and are uploaded while the next is built.

**Batches idled during the merge of recent deltas**, which takes seconds, so partitions got at most two batches in that time. They now take spare jobs until it ends.

A second policy aimed at three reads per page. Where three or more deltas have the average page, it merged runs of any size like a binary counter, and made an image after one image's worth
of deltas. It is the commit "Bound the disk reads and the requests of a large database". In the model it wrote 5.14 bytes per record byte, read 4.7 files per page, and stored 1.39 times the log.

| Size, duration | Policy | Small flush files | Spare jobs | Disk reads per page | Bytes written per record byte | Commit p99, s |
|---|---|---|---|---|---|---|
| 10 GiB, 600 s | size tiers | | | 4.4 | 3.5 | timeouts |
| 10 GiB, 600 s | binary counter | | | 10.8 | 3.7 | timeouts |
| 10 GiB, 240 s | size tiers | | | 5.3 | 3.4 | 10.0 |
| 10 GiB, 240 s | binary counter | | | 5.7 | 3.8 | 7.5 |
| 10 GiB, 230 s | binary counter | yes | | 5.8 | 3.7 | 1.1 |
| 4 GiB, 190 s | size tiers | | | 5.7 | 2.9 | 8.1 |
| 4 GiB, 190 s, two runs | binary counter | yes | | 4.8; 6.1 | 3.4; 3.2 | 0.33; 0.73 |
| 4 GiB, 145 s, two runs | binary counter | yes | yes | 4.1; 4.5 | 3.4; 3.2 | 0.56; 0.89 |
| **10 GiB, 460 s, two runs** | **size tiers** | yes | yes | 7.4; 8.3 | 3.5; 3.4 | 0.69; 3.5 |
| 10 GiB, 300 s | size tiers | yes | yes | 5.8 | 3.5 | 0.86 |

The last two rows are the final code, and the runs of 460 s also had six object servers. They keep up, but need more reads than the first row, whose sender was throttled. Why that run stayed at 4.2
reads instead of growing is not known. They ended before the first image, so the staggered images are unmeasured. After 330 s their disk of 20 GiB was full, and the read p99 rose to about 200 ms.

The second policy failed. Compaction completed only 3.2 to 3.8 of the 5.1 bytes that it planned, so small runs piled up, to 18 reads per page while the images were due. Size tiers stay.
One lesson was kept: uniform writes make all images due at once, so a large database's threshold now varies from 16 to 24 runs by partition.
The profile is flat: building images, LZ4, cache lookups and copies each have about a tenth of the background threads' time.

A merge of recent deltas wrote one file per partition, however small. A large database now merges them with each other until each partition would get a 128th of the target size.
Only a test with small flushes covers that; no database of 100 GiB was run.

## Sparse pages

Writes of 16 bytes to pages of 64 KiB made images whose files and partitions were counted in whole pages.

| Option | Verdict |
|---|---|
| No image while it is far larger than the deltas, and merges of any size instead | Retention and explicit compaction still need images. A merge that splits a partition leaves concurrent flushes spanning both halves, and nothing can merge those. |
| Size the image files by their compressed bytes | Each page is still compressed and decompressed whole. |
| **Store a sparse page as writes to zeros, and size files by that** | Chosen. It needs format version 2, so it starts at finalization. |

4,000 writes to 1,000 pages gave 493 images and 592 KB of uploads, and now give 3 and 318 KB. Ten times the writes and pages give 53 images and 5.7 MB. That is 18 times
as much, probably because the smaller run ends before its first background image. Making an image still builds each page in memory.

At full size, one client sent 15 writes of 16 bytes per page of 64 KiB as fast as a server with 2 GiB took them, and then requested a compaction. Each cell is one run.

| Pages | Before: ingest, total, CPU time, longest wait, s | Flushes merged first: the same | Uploaded before and after, MB |
|---|---|---|---|
| 200,000 | 0.9, 3.7, 6.6, 0.02 | 0.8, 3.3, 8.0, 0.02 | 197, 266 |
| 600,000 | | 3.1, 11, 21, 0.02 | after: 970 |
| 2,000,000 | 61, 78, 170, 37 | 12, 54, 111, 0.07 | 3,868, 4,406 |
| 6,000,000 | | 133, 219, 437, 48 | after: 13,582 |

An image searches every run for each page, and half of its time is cache lookups that miss. The first image divides one huge partition, and the flushes that arrived meanwhile spanned all
its parts, so nothing could merge them. Flushes to a sparse partition now become recent deltas first. Ten times the input cost 26 times the CPU time, and now costs 14 to 21 times.

**That is still above ten.** The first image is one job for all pages, and a sender that is fast enough reaches the limit on the read depth before it ends. Dividing a sparse partition in the merge,
before its first image, should remove both problems. It was not built.

## Garbage collection

Each step visited every partition and file. Files are now ordered by their end LSN, and the map remembers through which LSN they have been examined. A step looks only at the
partitions of files that have expired since. The periodic erasure still examines all.

## Long replays in files

A flush adds no image if it would have to download the page. A read then replayed any number of `copy` records without yielding. It now counts the bytes that it copies, and after
16 MiB hands the rest to its block source, like a missing block. A limit on the size of the records would also have sent ordinary hot pages that way.
