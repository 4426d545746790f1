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

In `roofline/long-history.toml`, about 90,000 records of one page are still in the open layer when reads begin. The first read replays
them all and leaves a base after every 64, which blocks its reactor for 12 to 13 ms. About 25 of the 3,000 measured reads wait for it, so
the p99 depends on whether anything else is slow in that window.

Leaving at most eight bases per read shortened that read to 7 to 9 ms in three local runs, with no gain in p99, and was dropped. A bound
needs images made during ingest, or a flush once one page has too many records. Neither is built.
