# A backlog that never drained, and where a failover spends its time

## Problem

In `follower-failover`, the five writers of 40 MB/s paused for 5 to 11 s, although their attaches ended within 3 s. The runner's `pause_ms` is a database's highest latency until 5 s after
the action has ended, so it includes any backlog.

All figures are from one run of that workload, shortened to 27 s, on a shared 32-core machine with 0.7 s of steal time, and with `perf` attached.

## The backlog

The writers were 3.9 s behind two seconds *before* the failure. Afterwards they completed 2,800 to 6,600 of their 9,600 commits per second, on reactors that were a quarter idle.
From 5 to 8 s after the failure, 243 MB went into segments and only 53 MB into packs. The log's backlog stayed at 54 MB, which is about 512 commits per writer.

A writer with a backlog fills its window, and then sends nothing until a pack is stored. [That is how a waiting sender is recognized](waiting-writers.md), so it was exempted from packs, for
up to 64 s at a time. The log servers carried less than the writers' rate, so their windows stayed full.

| Option | Outcome |
|---|---|
| A flag in the protocol that says that the client has a backlog | Not built. Existing clients would not send it. |
| Limit the exemption by bytes alone | Not built. A few large commits that callers wait for would then wait for the store. |
| No exemption from 256 commits and 2 MiB in flight, unless the store is failing | Chosen. The longest pause fell from 4.9, 10.3 and 11.4 s to 4.3, 4.6 and 4.9 s, in a build that also paced the writes of followers. |

## The rest of the pause

| Seconds after the kill | Step |
|---|---|
| 0.36 | The controller's verdict |
| 0.52 | The header is `sealing`. |
| 0.56 | The log servers are fenced. |
| 0.94 | The controller has read their tail. |
| 1.38 | It has uploaded that tail, and the header is `sealed`. |
| 0.81 to 2.24 | Attaches start (first to 98th percentile). Four heavy writers start at 1.4 to 2.2. |
| 1.52 to 2.76 | Attaches end. Those writers end at 2.8 to 2.95. |

The copy of the tail takes most of the seal. That tail probably had the heavy writers' commits too. The survivor's workers were 72% to 100% busy in the first second, with a flat profile: follower reads, cache inserts and sockets.

The claims are now [ordered](claim-order.md), and their CAS overlaps the replay. Not built:

- Take over the follower's indexed memory layers, instead of indexing its commits again.
- Let the sealed header name the successors. A claim is a GET, a LIST and two PUTs, and the survivor finished only about 1,200 per second. One claim per database thus cannot reach 1 s for 2,000 databases.

## Wrong guesses

- That the heavy writers download their packs. Each took 10 to 26 MB from its follower, and under 1 MB from the log, in at most 0.1 s.
- That the flush budget throttles them. Unflushed memory was a third full, without a waiter.
- That store round trips dominate the seal. The CAS to `sealing` and the fence took 60 ms together.
