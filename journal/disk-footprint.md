# What a busy database writes to the local disk

## Problem

On `reference-resident`, reads and commits met their targets for about 20 s. Then the disk's latency
rose from 0.3 to 10 ms, and bulk commits fell 10 s behind. At the same time the block cache became full,
stopped taking flushed files, and 5,000 reads/s went to that disk.

The first guesses were discards, and log packs that compete with segments. Both were wrong. `fio`, with
512 KiB direct writes, showed that the cause is the amount of *new* data:

| Writes | Rate |
|---|---|
| Overwrite 2 GB in place, 41 GB in all | 1,770 MB/s throughout |
| Write 12 GB and delete it, four times | 1,370 to 1,820 MB/s |
| New blocks, offered 1,200 MB/s | 1,100 MB/s for about 26 GB, then 400 MB/s for 34 s |
| New blocks, offered 500 MB/s | 500 MB/s for 26 GB, then 420 MB/s for 32 s, at four times the latency |

The virtual disk behaves like a write-back cache of about 26 GB, as many SSDs do on a smaller scale. The
threshold was 19 GB in one run on a busier host. The workload's *footprint* grew by over 40 GB:
objects, local copies of all of them, and the log.

## Changes

Each row is one local run of 60 s, and includes the rows above it. Times are p99 in ms.

| Change | Footprint | Large reads | Small commits | Thresholds of 16 |
|---|---|---|---|---|
| None | slow from 22 s | 7.1 | 380 | 1 |
| Files of volatile databases stay in memory | 32 GB, slow from 48 s | 1.9 | 94 | 5 |
| Compression, and an image per three times its size in deltas, not two | 22 GB, never slow | 0.70 | 15 | 15 |

The last two were not run separately. Images fell from 162 to 99, about 2 GB, and uploads from 16.9 to
12.1 GB, so compression accounts for the rest. It raised the background pool's load from 47% to 53% of a CPU.

**Volatile databases.** One that rewrites itself within 10 s supersedes each file within seconds. Its
files now stay in memory whole, and are decoded on each read. That saves the local write, the later
discard, and splitting the file into cache entries. A file that is still in use when it must leave gets
a local copy then. The cost is that history which nobody has read for 3 s comes from object storage.

With little memory the files would leave before they are superseded, so they go to the disk and
overwrite the files of obsolete layers. On `reference-disk` at 60% of its rate, unlinking those had caused
190 to 410 MB/s of discards, which cost as much as writes. With reuse, and the object server pacing its own,
they were 60 to 70 MB/s at the full rate.

**Compression** had been off because one overloaded run showed no gain. It lowered one database's
ingest of 72-byte records from about 200 to 160 MB/s on a slow host, where one flush job is the limit. Most of
that job was cache misses on the second line of each record. With those prefetched it reached 345 MB/s.

## Options not taken

| Option | Why not |
|---|---|
| Keep every new file in memory whole, and evict by file | Once the data exceeds memory, every file is read every second, and only a cache of blocks has hits. |
| Remove a superseded layer's blocks from the cache | It solves the misses but not the footprint. |
| No local copy of any flush | A restart would start cold, and a miss would cost a round trip to the store. |

A run that is long enough still reaches the slow phase through its objects alone. Reads from memory then
continue, and commits wait for the object server.

## The threshold depends on the host

Commit 1e0168b ran alternately with its objects on the disk and on tmpfs, with the disk's counters sampled every 4 s.

| Objects | Host's CPU wait, s | Write latency in the first 20 s, ms | Small commit p99, ms | Thresholds of 16 |
|---|---|---|---|---|
| Disk | 90 | 0.8 to 6.3 | 96 | 4 |
| Disk | 15 | 1.3 to 5.6 | 193 | 9 |
| Disk | 0.8 | 0.2 to 0.4 | 12.0 | 16 |
| tmpfs | 29 | | 15.5 | 11 |
| tmpfs | 1.2 | | 11.2 | 16 |
| tmpfs | 0.6 | | 11.2 | 16 |

The disk runs all write 400 to 530 MB/s. On a busy host the slow phase has begun by the end of the initial load, at 13 GB, and the
commits are slow exactly as long as the disk's writes are.

About 4 GB of that load is log. A checkpoint now also starts after 256 MiB of packs, and a nearly empty pack is merged after 2 s,
which saved 0.5 to 1 GB. More would need faster checkpoints: they take 2 s on a saturated background CPU. Deleting on 32 threads,
not 8, made no clear difference.
