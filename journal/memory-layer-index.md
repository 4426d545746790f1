# The index of a memory layer

## Problem

On `reference-resident`, the one foreground CPU was about 68% busy, and small commits queued behind bulk commits there.
Indexing 480,000 records/s took 45% of its profile: 21% in the hash table and lists, 8% decoding, and 16% in the
allocator. Each page had a list of its own, which grew on that thread and was freed on another, so the allocator's
thread cache never had a block for it.

## Options

| Option | Verdict |
|---|---|
| Chain each record to the previous one of its page | One random access per record, but a read of a past LSN walks the chain. Not built. |
| References of 8 bytes, four of them inline | A third of the allocations, but larger table slots, and a search needs a second lookup for the LSN. Not built. |
| Index on the reactor, where the commit is still in the CPU cache | It moves 0.2 CPUs to the threads that set read latency. Not built. |
| **Lists of up to 64 records share blocks, and lookups are grouped by 32** | Chosen. Readers still get one slice. |

## Result

In one local profile each, indexing fell from 45% to 23% of the foreground profile. Its CPU was 52 to 73% busy afterwards,
varying with the host. In the same step, small commits were put ahead of the bulk commits of their segment, and packs stopped
copying batches of 12 KiB or more. None of the three was measured alone, and the gain in commit p99 is within the noise.

A 4 kHz sample of that CPU then showed no long tasks: 0.8% of its time was in stretches of 1.5 ms or more, and checkpoints,
merges and housekeeping took at most 1.25 ms at a time.

## The first read of a long list

In `roofline/long-history.toml`, about 90,000 records of one page are still in the open layer when reads begin. The first read replayed
them all and left a base after every 64, which blocked its reactor for 12 to 13 ms. The p99 was 2.2, 1.6 and 8.0 times a fresh page's.

| Option | Verdict |
|---|---|
| Leave at most eight bases per read | The read took 7 to 9 ms in three local runs, with no gain in p99. Dropped. |
| Freeze the layer when one page has 4,096 records | This workload would flush 25 files of 300 KB per second, and merge them. Not built. |
| Replay during ingest, and leave bases in the page cache | Under memory pressure an unread base is evicted within a second, and each replay then starts from the first record. Not built. |
| The same on the background runtime | A preempted replay holds the layer's read lock, for which ingest and then reactors wait. Not built. |
| **Replay on the foreground runtime, and keep the images in the layer** | Chosen. |

A page is replayed when its list has grown by 1,024 records (at 8 KiB) and none of them is an image. That costs 8 bytes per record. The
hot pages of the reference load are replaced every 30 to 100 records on average, so it has no such replay. In two local runs the ratio was 1.0 and 0.86.
