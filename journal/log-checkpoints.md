# Commit log checkpoints

## Problem

A small database flushes only after about 120 s, and a stuck one never does. If the log could be trimmed only
up to its oldest uncovered entry, it would hold 120 s of everything: 60,000 segments, and 24 GB when five
databases write 40 MB/s. Recovery should take about 3 s for 2,000 databases with 600 MB uncovered.

## Options

| Option | Verdict |
|---|---|
| Force the databases that pin the log to flush | Not built. A stuck database still pins it, and 2,000 flushes every few seconds exceed the request budget. |
| A checkpoint that only indexes old segments | Not built. The log size stays unbounded, and recovery needs a GET per commit. |
| Copy all uncovered data at every checkpoint | Not built. 600 MB every second or two. |
| Copy only the new segments, never merge | Measured with `--min-merge-width 1000000`: 5.1 MB/s copied, but **172,569** recovery requests and 20.3 s. |
| The same, with logarithmic merges | Chosen: 19.8 MB/s copied, **12,342** requests, 4.4 s in the run beside it. |

Both runs had 125 to 130 s of small commits only, one survivor, and a saturated machine (load average about 95).
The request counts are reliable; the times are upper bounds. Other merge widths than 4 were not measured.

Three choices kept the code small:

- Bulk side objects and carried data are one kind of object, the pack. A checkpoint is only an index, so the
  header names one object, and a merge changes only the owner's memory until the next checkpoint.
- Garbage is found by listing. One mechanism removes trimmed objects and those that late PUTs recreate.
- The owner keeps the untrimmed segments in memory, so a checkpoint reads nothing.

## What went wrong

- **More concurrency made recovery slower.** With 128 scan reads and 256 pack reads in flight per survivor,
  14 survivors needed 5.5, 5.8 and 6.8 s and 36 to 44 CPU seconds for 600 MB. With 32 and 64 they needed 1.4, 1.6
  and 1.8 s and 8 to 9 CPU seconds (alternated; the data was written in 6 s, so there were fewer groups than
  after 120 s). `perf` showed 60% of the time in huge-page faults, mostly of the object server's new connection
  threads. A store with 30 ms latency and cheap connections would prefer the higher limits.
- **One stalled GET stalled everything.** With 0.2% of requests stalling, recovery took 5 to 10 s in place of
  about 1 s. Recovery reads are now hedged after 250 ms. A test covers this; the run was not repeated.
- **A lost segment looked like the end of the log.** A sealer would have sealed the hole, silently dropping
  acknowledged commits, and would not have fenced an owner that was already past it. Each segment now records
  the durable position, and the sealer reads the last segment when it sees a hole.
- **Stuck background threads would have stopped the trim.** A job is now repeated in the foreground after 2 s.

## Passes over all databases

With 30,000 commits/s over 20,000 databases, commit p99 was about 40 ms in every second. The first guess was a saturated foreground CPU, and the
flat profile agreed. Timing each poll of that pool showed stalls as well (one local run each, in builds without link-time optimization):

| Task | Longest poll before, ms | After | Change |
|---|---|---|---|
| Checkpointer | 39 | 1.7 | The index is a persistent map, so a snapshot is free. Planning, relocating and dropping it are background jobs. The ledger takes relocations one at a time. |
| Merger | 70 | 1.3 | The same |
| Load report | 43 | 2.0 | It yields between attachments. |
| Housekeeping | 8.9 | 0.8 | It no longer lists all attachments in one poll, and takes flush candidates from a heap. |

Commit p99 fell from 71 to 28 ms. A metrics scrape also walked every layer map, on a reactor; it now reads two counters. Read p99 fell from 3.6 to 0.7 ms.
The changes were not measured separately. On the reference workload the same tasks had stalled for 2 to 3 ms, too little to separate from the noise.

In alternating runs of `many-writers.toml`, at 15,000 commits/s, commit p99 was 28, 30 and 34 ms on 4c93d0d, and 23, 16 and 22 ms on 782555b. Read p99 was 0.69, 0.33 and
0.33 ms against 0.88, 0.36 and 2.0 ms, with a CPU wait of 61, 3.4 and 2.5 s against 36, 30 and 27 s. In the same runs, pipelined reads were 1.25 to 1.32 against
1.27 to 1.36 M/s, unpipelined reads 492 to 509 against 413 to 483 k/s, the open-loop p99 0.21 to 0.24 against 0.21 to 2.5 ms, and one client's commit p99 0.66 to 0.83 against
0.71 to 1.16 ms. The host's load may explain the last three; a regression of a few percent is not excluded.

What remains is 30 µs per commit, spread over a flat profile. Applying a commit on its reactor would spread that over six CPUs and save a wake-up. It was not
built: a stuck ingest task would then stop a reactor, and with it other databases. Some runs also have one second at 40 to 100 ms that no poll explains.

## Open

After 120 s of the full load, 14 survivors took 4.3 s and one took 2.2 s, at a load average above 130. The 3 s
goal for 14 needs a run on a quiet machine. Each survivor scans the same segments, about a third of all the
requests. If that matters at 100 survivors, the sealer could write a final checkpoint.
