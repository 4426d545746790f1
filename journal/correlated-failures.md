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

A partition between a server and its clients alone is not detected. Reports from clients were rejected as evidence: one client behind a firewall would get
every idle server fenced in turn.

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

The store budget shrinks when the store slows down. Neither the simulation nor the run on machines saturated the store, so that feedback is unmeasured.
