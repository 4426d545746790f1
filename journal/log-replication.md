# The owner and the sealer of a replicated log

## Problem

On a store like Amazon S3, a commit took 30 to 150 ms. Only the segments need a faster destination, and the aim was to add one
without a second implementation of batching, checkpoints, sealing or recovery.

## Decisions

**One tail, several writers.** The owner keeps its untrimmed segments as encoded bytes. Object storage and each member are writers that
follow this tail and report an end. The durable position is the minimum over the required destinations, and an ensemble's end is the median
of its members'. Members know no epochs, so a replacement copies the tail to one member and not to three.

**A change is a checkpoint.** The first plan had a separate CAS for ensemble changes. That needs serialized header writers, and a fallback
would have to upload thousands of segments one by one. With the change in the checkpoint's CAS, the header has one writer and a
fallback uploads at most 16 segments. The cost is that a change waits for a checkpoint in progress. In the simulated tests with a 30 ms
store, a commit waits less than 1 s when two members go silent, of which 500 ms is detection.

The first version also waited until the new destination had everything acknowledged. Removing that wait failed no test, not even one
written for it, because the checkpoint already covers those segments. The wait was deleted.

**The sealer finishes the checkpoint.** A single tail object would be up to a sixteenth of a server's memory after a store outage, and every
survivor would download all of it. The sealer instead writes packs sorted by database and one checkpoint, with the owner's code.
Recovery needed no change, and salvage uses the same writer.

**The header confirms in any state.** A read that finds it `open` is always proof. It is the hedge for slow members, and the only proof
during a change to or from the store.

**Timeouts count ticks.** With elapsed time, an owner that was itself paused would report all three members as silent.

**A sender's share of the tail.** The first rule cut off every database above 1/32 of the limit once the tail was half full. In a 10-minute
outage, one 2 MB/s sender filled that half, and a database with 20 commits/s was then cut off too. The share is now a quarter of the
free space, as in the dynamic thresholds of a switch's shared buffer.

## Measurements

`docs/internals/commit-log.md` has the current figures. These are the steps on `reference-s3`, from the runs with under 3 s of steal time.
Runs with 57 to 115 s of it had a small-commit p99 of 11 to 219 ms.

| Version | Small commits, p50 and p99 in ms | Store requests/s | PUT/s of the cluster at 5,000 small commits/s alone |
|---|---|---|---|
| First (one run of 25 s) | 1.11, 10.9 | 421 | 8.0 |
| With the changes below (two runs of 60 s) | 1.04, 4.7 and 6.1 | 305 | 5.9 |

- Bulk packs grow with the store's latency, and checkpoints write packs of 8 MiB instead of 4 MiB. That explains the requests.
- The ingest task yields after 64 KiB instead of about 64 commits. Packs are released in order, so one slow pack makes tens of megabytes
  durable at once. The fair executor arrived between the two measurements, so the gain of the yield alone is not known.

The target of 2 ms is missed. One foreground thread runs the log, uploads 200 MB/s of packs and applies them, and was 72 to 75% busy.
Without bulk data and reads, the same rate of commits has a p99 of 1.3 to 1.6 ms. A bare socket exchange had a p99 of 1.8 and 3.7 ms
in the two runs, against 0.2 ms without that load. The next things to try are moving pack uploads off the foreground runtime, where they run ahead of
all databases' tasks, and giving the writer and the confirmer a thread of their own.
