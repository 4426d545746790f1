# Keeping the fleet stable under correlated failures

## Problem

The controller treated a lost heartbeat as a failure, and started one retrying task for each database of each failed server. Under correlated faults it
caused the outage. These are simulated runs with 200,000 databases on 100 servers, before and after the redesign:

| Fault | Before | After |
|---|---|---|
| The leader's zone is partitioned | 66 failovers, 264,000 moves | none |
| Power loss; 12 servers start first | 352,430 moves, 16,668 databases on one server | 8,800 moves, 2,376 databases |
| A zone is lost with the leader | 8.8 s pause, at least 100,000 store requests/s | 5.8 s, 37,000 requests/s |
| A flapping machine | not balanced after 180 s | 1,854 moves, balanced after 34 s |

## Evidence of a failure

| Option | Verdict |
|---|---|
| Watch the log's segments in the store | An idle or read-only server writes none, and nor does one with log servers. Not built. |
| Ask other servers to ping the silent one | A zone partition cuts them off too. Not built. |
| The server writes its heartbeat to the store while no controller answers | Chosen. It costs nothing while all is well, and is read during the timeout, so detection is no slower. |

The stored heartbeat is below `logs/`, so the same write shows whether an idle server shares a fault of that prefix. With it, a refused connection
can safely shorten the timeout: a crash is detected in under 1 s instead of 1.7 s.

`gray-failures.md` covers exits, slow servers, and partitions between a server and its clients.

## Bounded work

The old limits were released by timeouts, so that stuck moves would not hold up others. That made them no limits at all during a store fault. Now each
class has a queue per server, so a stuck server fills only its own, and a move is recorded only when it can start.

## What the simulation found

The plan was to write lightweight mock servers. Real ones turned out to be cheap enough: 200,000 databases take a few minutes per fault on one core.

| Finding | Change | Its effect alone |
|---|---|---|
| A refill delay that doubles let a server with 6 s between faults refill twice more | It grows fourfold | The test's 1,200 moves fell within its limit of 800. |
| A 2 s partition moved idle databases at the full rate until the server had restarted. 1,500 databases did not show it. | They wait 2 s | 51,740 moves became 1,854. |
| Every refused lookup waited 2 s for a connection to the dead controller | It reconnects in the background | Lookup p99 fell from 968 ms to under 100 ms, together with a longer wait in the lookup. |
| All databases were recovered after 14 s, but clients asked again only after 20 s | The refusal names the next lookup time | 20.4 s became 14.9 s. A first version changed nothing, because it covered only refusals after the failover had begun. |
| An attach that arrived after its move was cancelled left 21 databases on the wrong server | Every automatic move records the home server | The fleet converges. |

## Runs of `scripts/measure-fleet`

Run 1 had commit 1533b75, and run 2 had 07507a9 with the pacing and the shorter timeouts below. Both had seed 1 and 30 machines. A fault in the script cost run 1
one of its four generators and its last phase. On one machine, the zone loss had the binary of run 2, and the other faults 077046b.
The full-size simulations had seed 0; those of the zone loss,
the deletes, the restart and the 99 lost servers had the code of 7414283, and the others that of 1533b75.

| Finding | Change | Effect |
|---|---|---|
| Lookups took 302 ms in the simulation of 99 lost servers. Up to 2,048 lookups of a connection could wait for a recovery, but a client has only 1,024 credits for control messages. | At most 512 wait. | 10 ms |
| In run 1, the survivors' commit p99 rose 4 to 12 times in the 10 s after the zone loss. Their reads hardly changed. All 1,600 urgent attaches started when the seals finished, each with a listing of every endpoint. | If several servers have failed, 1,250 start per second. The permit is taken after the seal, since attempts that are paced before it would accumulate there. | 0.6 to 0.9 times, from a baseline that was noisier. In absolute terms, the worst second had 73 ms, where run 1 had 170 to 470 ms over all 10 s. |
| Pacing costs about a second, and run 1 already paused for over 7 s. | The standby's polls no longer add the store's latency to their interval, and a whole zone that has been silent since the takeover gets 0.6 of the timeout. | With pacing, 7.2 s. Not measured alone. |
| After the power loss, lookups took up to 0.7 s for the 2 s in which 4,000 recoveries started. | The accept loop left the leader's two threads. | Made after run 2, so the cause is a guess and the effect is unmeasured. |
| In run 2, commit p99 was 1 to 2 s during the deletes and the fill. All 52 logged timeouts were at one of the six object servers. The budget's probe takes the median over random endpoints, so it cannot see that. | The budget also shrinks while the servers' commit p99 is twice its usual value. | Made after run 2. A simulated test shows that it reacts; on one overloaded machine commit p99 was still 0.3 to 1.2 s with it. Why that object server was slow is unknown. |
| With seed 13, idle databases moved when the servers returned after a power loss. Those that had registered ended the majority failure, but delayed idle moves only once they were destinations. | A registration delays them too. | The run is within its limit of 74 moves, where it had 160. |

An earlier run on 19 machines reported a worst second of 48 ms against 6.4 ms for a survivor's reads. It compared a maximum with a median, from 100 samples a
second. With 500 samples, the worst second without any failover is 16 to 23 ms.

## Filling a new server

Ten new servers used to get only the drained servers' databases: 465 each, against 1,550 on the others.

| Option | Verdict |
|---|---|
| Always even out the counts | It undoes every placement that an operator has requested, and competes with rebalancing by load. Not built. |
| Give a share of the databases the new server as their home at registration | It needs no new state, but the share is wrong as soon as deletes or drains follow. Not built. |
| Mark the server in the catalog until it has the mean count | Chosen. It made 14,103 moves in simulation and 14,475 on machines, where about 14,000 are necessary. |
