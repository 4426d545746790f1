# Followers

## The problem

When a server with 2,000 busy databases was lost, they paused for 10 to 15 s. About 2.5 s of that was detection and round trips. The rest was cold attaches and cold reads on the survivor.
No faster takeover can remove the pause of reads, because it starts only after the detection. A second server that can already answer them does.
[Followers](../docs/internals/followers.md) describes the result.

## Decisions

The options in this section were compared by reasoning, not built. Their numbers are estimates from the reference load: 15,000 commits/s, of which 9,600 carry 200 MB/s.

| Question | Chosen | Rejected, and why |
|---|---|---|
| When is a commit sent? | At its admission, with a later notice, and a receipt for the client | Only once durable: at 400 commits/s and a delay of 1 ms, the busiest databases would lack their last acknowledged commit in about 40% of the crashes, and all their reads would wait for the takeover. |
| What proves a receipt? | A keyed hash, with a random key per attachment | The client's word: one reader could then make a lost commit visible to all others. Asking the log servers: packs bypass them. |
| When does the follower index commits? | Only while it is being read | Always: the same index work as the owner's, for commits that are nearly all flushed unread. |
| How do its memory layers match the owner's flushes? | It indexes the rest of a partly flushed layer again | Sending the owner's freezes: a receipt can confirm a commit before the freeze behind it arrives, so the split is needed anyway. |
| How does a new follower get the unflushed commits? | From the owner's memory layers | A flush: 2,000 uploads and manifest writes just after a failover, and none during an outage of the store. |
| What is leased? | A link, with all its databases | Each database: 10,000 grants per second for one server. |
| Who places followers? | The controller lists the servers, and both sides apply rendezvous hashing | A table in the controller: a message per follower, and a new leader must rebuild it. The price is that placement ignores load. |
| How does a client find them? | It asks the owner | The route: a client looks that up once, before the database has traffic or followers. |
| How does a deletion know of earlier leases? | One flag in the CAS of the release or the attach | A list of followers in the manifest: a CAS for each start. Always waiting: 3 s for every deletion of an idle database. |
| When does a client hedge? | When a ping is unanswered too | After a latency quantile: an overload or a cold cache would double the reads. |

A move of a database with traffic goes through a follower. The prefetch and the read-only handover were meant to go, but stay: a rolling upgrade from 0.3.0 moves every database
before followers exist, and clients of 0.3.0 do not hedge.

## Measurements

Copies of the two workloads that last 36 s, on an otherwise idle 32-core machine, two runs each. The build also had inherited logs and the cache in the arena, so this is not the gain of followers alone.

| Workload | Read p99 | Its worst second | Pause p99 | Longest pause |
|---|---|---|---|---|
| `follower-failover` | 9 and 13 ms | 65 and 545 ms | 2.1 to 2.3 s | 4.9 to 6.1 s |
| `follower-suspend` | 95 and 19 ms | | 3.3 and 2.7 s | 5.7 and 8.3 s |
| Target | 2 ms | 100 ms | | 1 and 2 s |

A takeover that outlasts the lease of 3 s stops reads again.

The next runs shared the machine with compilers, and used a release build without LTO. `follower-fleet` had about a sixth of its pages, and ended after 15 s, before its failure.

| Workload | Measure | `follower_count = 0` | With followers | Ratio |
|---|---|---|---|---|
| `follower-fleet`, alternating | Server cores, seconds 9 to 15 | 4.73 and 5.11 | 5.21 and 5.83 | 1.10 and 1.14 |
| `follower-spread` | Reads/s in the last 5 or 6 s | 62,200 and 19,600 | 173,400 (one run) | 2.8 of the better run |

The run with 19,600 reads/s was made under a much higher load of the machine. So was an aborted pair of `follower-fleet`, which used 7.4 and 9.6 cores while the followers were starting.
In that pair the servers' disks were on tmpfs, which counts against their memory limit, and the kernel killed a server in both runs.

## Open

- `follower-fleet` and `follower-spread` have not run unchanged on an idle machine, so the effect of a failure on other databases is unknown.
- Moves through a follower, and the rule that a throttling owner is not hedged, have not been measured.
- One link carries all commits of a pair of servers on one reactor, which the balancer of connections does not count.
- A saturated owner that has not yet refused anything can leave a connection without an answer for 24 ms. Its reads then move to the follower.
- A follower gets no layers of a write-heavy database, so those start cold after a failover.

## Failures

- The first model had commits and leases together, and did not finish in 100 s. They share only the feed, so it now explores them separately, in 580 and 518,534 states.
- The wait for leases made a purge report the damage of a log header that had been repaired, because the controller took an attempt of 3 s for one that was still failing.
- The first heartbeat deadlocked: a lock guard in one field of a struct literal lived until a later field took the same lock.
