# The path of a small commit

## Problem

One foreground thread wrote the log, uploaded packs and applied every commit. `small-commits.toml` (200,000 commits/s over 20,000 databases) reached about
140,000 a second with a p99 of 7.5 s, and the small commits of `reference-s3.toml` had a p99 above 4 ms, against a target of 2.

## Changes

| Change | Evidence |
|---|---|
| The reactor applies a small commit when it polls its ticket, instead of a task per commit | With the next three, `small-commits.toml` reaches 200,000 a second. They were not measured separately. |
| Memory is prepaid per database | A commit took the lock of `unflushed_bytes` about nine times. |
| Flushes are chosen from an index by size class and age | The pass over all databases ran up to 100 times a second. |
| The batcher uses hash tables | Its two tree searches, under the log's lock, were 3.4% of all samples. |
| Each reactor wakes its own tickets | Wake-ups were half of the segment thread's samples, and are now below 2%. |
| A thread for segments, with a time slice of 100 µs | No gain on `reference-s3`; see below. |

These are alternating runs on a separate machine, before and after all of them. The third round had a busy host.

| p99, ms | Before | After |
|---|---|---|
| `many-databases.toml`, 7 s | 1.12, 1.19, 1.51 | 1.30, 1.35, 2.14 |
| `reference-s3.toml`, 20 s: small commits | 10.6, 4.3, 5.2 | 4.5, 4.6, 5.8 |
| The same: reads | 6.65, 0.35, 0.95 | 0.40, 0.70, 1.38 |
| `reference-resident.toml`, 11 s: small commits | 12.1, 11.4, 94.9 | 10.6, 11.1, 11.8 |
| The same: reads | 0.38, 0.35, 22.2 | 0.32, 0.51, 1.68 |

## What did not work

The guess was that a short time slice lets the segment thread preempt pack uploads. Its scheduler statistics on `reference-s3` say otherwise:

| CPUs of the thread | Running | Waiting for a CPU | Commit p99, ms |
|---|---|---|---|
| Both service CPUs | 37 to 38% | 18 to 20% | 4.3, 4.5, 5.4 |
| That of the foreground | 36 to 37% | 22 to 23% | 4.0, 4.7, 6.7 |
| That of the background, which has a lower priority | 49 to 51% | 5% | 5.1, 4.2, 5.6 |

With `SCHED_FIFO`, set by `chrt` in alternate windows of one run, its wait per wake-up fell from 51 to 70 µs to 2 to 3 µs. That host was too noisy to show the
effect on p99. It is not enabled: the queue of `FuturesOrdered` spins while a preempted thread is inside an insertion, which a real-time thread would never let finish.
Pack results must reach the writer in another way first. In the same run, 1.5% of a log server's syncs took more than 1.6 ms, on the disk that it shares with the caches.

## What remains

At 200,000 commits/s, the six reactors are 72% busy, mostly with cache misses on the state of 20,000 databases and with one wake-up per request.
The segment thread takes 65% of a CPU, two fifths of that to enter each run in the ledger. The background thread and the disk threads saturate the last CPU
with checkpoints and flushes, and no reactor is idle enough to lend its own. Unflushed commits reach their limit after 12 s.

The next steps are to index runs once per checkpoint instead of once per commit, and to make the flush of a tiny layer cheaper or rarer.

## Memory in a store outage

Ten minutes at 5,000 commits/s are 3 GB. A larger tail alone would not have sufficed, because memory layers were limited to 1 GiB, which bulk senders
fill within seconds. Both now borrow from the cache through one resource. Reading the tail back from the log servers would halve the memory, but needs a
read that does not fence, and makes a checkpoint depend on their disks. It was not built.

## Memory after a store outage

A 16 GiB server was killed for memory a minute after a 10-minute outage. A server with 2 GiB and 1,000 databases reproduces that with an outage of 31 s at
12,000 commits/s, a store latency of 150 ms, and a SIGTERM right afterwards. With 125 databases and 30 ms it does not. Three things were not bounded or not charged:

| Cause | Change |
|---|---|
| A release stops counting after 0.5 s, so slow final flushes copied all memory layers at once. | They wait for the resource `final_flush_bytes`. It is separate from the file buffers, which a stuck flush may hold. |
| A checkpoint holds each run three times, in vectors that doubled and never shrank. The tail was charged for one entry per run and one per segment. | Long vectors grow by an eighth, and shrink. The tail is charged for four entries per run, which shortens the longest outage from 12 to 10.8 minutes. |
| New files could take half of the pool beside the outage's two thirds. | Their capacity yields to `log_tail_bytes`. |

The changes were not measured separately. The table has the peak resident size of each run in MiB, on a shared machine. The runs with 16 GiB had an outage of 100 s at 30,000 commits/s.

| Build | Limit of 2,048 MiB | Limit of 16,384 MiB |
|---|---|---|
| Before | Killed; killed; 2,002 | Not run |
| `final_flush_bytes` equals the budget for unflushed commits | 1,923; 1,958; 1,955 | 15,927 |
| **It is a sixteenth of the memory, and at most 512 MiB** | 1,920; 1,950 | 15,252 |

The 10-minute run was [repeated later](bugs/memory-after-long-outage.md).
