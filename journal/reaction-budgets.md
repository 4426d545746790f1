# Reactions that multiplied an overload

## Problem

In the collapse that the [congestion window](congestion-window.md) describes, follower reads rose 87-fold, lookups 630-fold and connects 85-fold within 14 s. Each reaction was limited per request or per database,
but a slow link affects all databases of a server at once. Each also took a delay for silence.

## Decisions

Each gain is from one seeded simulation in which only that change was switched off. The real reproduction passed with all of them together.

| Reaction | Before | Now | Without it | With it |
|---|---|---|---|---|
| Silence | No read that began after the ping was answered within 24 ms | No byte on any connection, for that long plus twice the highest recent round trip | 40 clients at 3 times the capacity: 222 follower reads/s | 0 |
| Lookup for a slow request | Per database, up to every 75 ms | None while the server acknowledges commits, and one per server after 16 that find nothing | 60 throttled writers: 142/s | 1/s |
| Lookup after a failure | Per database, up to every 50 ms | The same budget, and per database at intervals that triple up to 1 s | 500 databases, failover after 1.4 s: 7,275 lookups, all served 345 ms later | 2,515 and 68 ms |
| Connect | All at once | 16 at a time, and one more per prompt handshake | 500 reconnects at 20 ms per handshake: reads time out at 30 s | 500 handshakes, all reads within 12 s |
| Failover | After 1 s without a heartbeat | Plus five times the recent queueing delay, of this server or the median one | Queues of 1 s on all links: 6 failovers | 0 |
| Failback | After at most 32 s | Fourfold after each failure that follows a failback | Not run; about 14 failures in 400 s by the former delays | 5 |

The failover is faster with the lookup budget because the first lookup that finds a new owner starts the deferred ones, which no longer wait for their next retry.

| Option, not built | Why |
|---|---|
| A budget for all follower reads | In a real failure every read must go to a follower. Only the hedges that find the owner working are charged. |
| A token bucket for lookups | A failover needs one lookup per database at once. Its tokens would take several retry intervals to build up. |
| Heartbeats at a fixed interval, without waiting for the reply | They would arrive regularly through any steady queue, but the search for the active controller assumes one in flight. |
| A priority for heartbeats, by DSCP | A tunnel or a single queue ignores it. |

## One pacer for throttled reads

A concurrency limit for new reads and a token pacer for retries were the same window twice, and are now one. It also fixes [the order of refused reads](bugs/paced-retries-time-out.md): a new read without a retry budget joins
a backlog that is old and advancing. At 80% capacity for 24 s, 751 of 24,000 reads timed out, and now none does. A young backlog delays no cached read, and neither does one that makes no progress, as in a store outage.

The first merged version had 36 late reads instead of at most 20. It began with 64 tokens, so refusals paused, the retry budget recovered, and more reads were retried. The reads in flight now become its tokens.

## What failed

- The first heartbeat to a new leader includes its timeout at the former one. Counted as a queue, that lengthened the pause after the loss of a zone with the leader from 4.0 to 5.9 s, within the test's limit of 8 s.
  Only a comparison with the figures of 0.5.0 showed it. That round trip is now ignored.
- The first lookup budget allowed each database only one lookup per second, and 1,507 in that test. But a lookup also tells the controller which databases to claim at its verdict, during the seal. Those that missed it took
  the slower path, and in one of six seeds a commit waited 690 instead of 420 ms. An existing test of the [claim order](claim-order.md) found that.
- Raising the limit of the failback delay for every failure kept a flapping machine empty for minutes after it had healed. So did counting the failures at which it had databases, because idle ones had never left.
- The allowance alone still gave 4 failovers at queues of 1 s. Pings and heartbeats timed out before their replies, so the delay was no longer measured. Their timeouts now grow with it.

## Costs

- In the simulation, the longest pause of a flapping machine is 1.54 s, and was 1.29 s in 0.5.0. It was still 1.29 s when these changes were first complete, so a later one causes it, which was not identified.
  A client notices a new owner at a tick of its connection, every 250 ms, which probably magnifies a small delay.
- A server that dies while it is congested is failed over up to 4 s later, unless its address refuses connections.
- A client with one database per server cannot tell a queue from silence at first. It hedges about five reads while its estimate doubles.
