# Recovering a commit that is larger than memory

## Problem

A legal commit of 680 MB in 16-byte writes needed 3 GiB once indexed. It was durable, so each next owner died replaying it. Admission now
charges the worst case of 96 bytes per record, but a log may come from 0.1.0 or from a larger server.

The deltas of one LSN range must have disjoint pages, so a commit cannot simply be flushed in several runs.

## Options

| Option | Verdict |
|---|---|
| Allow overlapping deltas at one LSN | A new format, which a cluster cannot write before it is finalized. |
| Read the log once per range of pages | Quadratic: about 100 passes for 1 GiB on a 512 MiB server. Not built. |
| An external merge sort through temporary layers | Chosen. It reuses the layer writer and compaction's merge, and transfers the commit three times. |

One page cannot span files, so a page with more than two pages' worth of records in such a commit is stored as its resulting image.

The test recovers 1.5 M records, which need about 100 MB in a memory layer, on a server with a limit of 32 MiB, and counts allocated bytes.
