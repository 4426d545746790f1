# One adaptive limit on store requests

## Problem

Each request backed off alone, from 2 ms, and nothing related the requests of a node to each other. Three scripts showed the result on 0.5.0, with a mock store that answers 503 `SlowDown`:

| Store | Load | Result |
|---|---|---|
| 300 GET/s | 900 uncached reads/s on one server | 2.3 to 5.3 refusals per accepted GET. Commit p99 on *another* server was 2.7 to 3.8 s, because its checks of the store were refused too. |
| 100 PUT/s under `logs/` | 500 commits/s | 2.5 refusals per success, and a commit p50 of 344 ms instead of 25 |
| 1,000 writes/s, counting each deleted key | 2,000 commits/s | 631 PUTs and 616 deletions a second, and a commit p99 of 456 ms instead of 123 |

In a fleet of 300 servers, a burst of attaches also overloaded the object server, which does not throttle but gets slower.

## Design

[The manual](../docs/internals/s3-client.md#the-limit-on-requests) describes the result. These options were rejected by reasoning, without a prototype:

- **One window of concurrent requests for both signals.** S3 limits a rate. At a latency of 1 ms, even one request at a time exceeds 100/s, and long uploads would hold the whole window.
- **One rate for the whole store.** With priorities, a throttled `logs/` prefix would first reduce all reads to nothing, although the store accepts those. Hence four partitions. The price: if a store has one limit for all prefixes,
  the partitions share it like separate nodes, and priorities apply only within each.
- **Deletions last.** The first plan put all deletions in the lowest class. A log deletes as many keys as it writes, so its garbage would grow for as long as the store throttles. The trim has the highest weight instead, and slows the segments.
- **Strict priorities with aging.** Hundreds of overdue background requests would be ahead of a segment. Weighted shares keep the wait of a small class near one request.
- **Counting timeouts as congestion.** One stalled kind of key would reduce the limit for all others.

The limits that remain at the callers bound memory (log recovery, uploads, `store_reads`), or react to a far smaller rise of the latency than this limit may on a healthy store (concurrent attaches, and the controller's fleet-wide rates). They were not measured again.

## The rate limit

The figures come from the paused clock. "Fleet" is `limiter/tests.rs`: 1 to 8 nodes offer three times the capacity. "Log" is one commit log at 1,000 commits/s on a store that allows 1,000 writes/s and counts deleted keys. Goodput was at least 97% of the capacity in every fleet run.

The hard part was to tell refusals that the node causes from those that it does not, such as another application's on the same bucket. With a cut at every few refusals, a random fraction `p` would hold the rate near `3/p` a second.

| Version | Fleet: refusals per accepted request | 6% and 15% of random refusals: throughput |
|---|---|---|
| Tolerate twice the recent fraction | 1% with one node, but mostly 15 to 21% with several, since their sawteeth add up to a constant fraction that each takes for random | 99% and 76% |
| Learn the fraction only below half of the peak rate, or while the limit is not reached | 0.6 to 4.5% | 99% and 79% |
| **Learn it only below a third of the peak rate, with the cuts below** | 0.2 to 0.7% | 55% and 51% |

The second version looked finished, and then refused 41% as many PUTs as it accepted in the real log script. Deleted keys had inflated the peak, so the node believed that it had already backed off. It could also stay unlimited at 20% of real refusals.
The last version gives up throughput on a store that refuses over 5% at any load. Up to 2%, it loses none.

| Log, each change alone | Refusals/s | Commit p99, ms |
|---|---|---|
| Cut to 85%, doubling after 2 s, deletions of 25 ms | 11 to 13 | 106 to 120 |
| Doubling after 4 s | 5.9 to 8.4 | 94 to 115 |
| Cut to 70% | 6.0 to 7.6 | 92 to 97 |
| Deletions of 8 ms | 7.7 to 8.1 | 73 to 79 |
| **70%, 3 s, 10 ms, and a cut at the second refusal** | 2.6 to 3.8 | 64 to 93 |

A store with a burst allowance accepts 1.4 times its rate for a while, so a cut to 85% needed three cuts in a row. Unused capacity refills that allowance, so the deeper cut cost only 2% of the throughput.

## The concurrency limit

| Version | Fleet on a queueing store: p99 of critical requests |
|---|---|
| Halve the limit per round | 9 s, and 37% goodput. The queue grew by 2 s a second, and the requests timed out first. |
| Set the first limit by Little's law, and measure after the drain | 0.2 to 3 s. A node at its minimum took the others' queue for the store's base latency, and the nodes raised each other's targets. |
| Scale by target over latency, plus a constant; raise the target slowly; minimum 32 | 0.1 to 1 s |
| **The same with a minimum of 16** | 85 to 463 ms |

A rule that each class leaves a fifth of the limit free gave background work as much as reads, so it applies only to the limit on descriptors. With several nodes the shares are still uneven: in one of eight seeds, urgent requests had a p99 above 1 s.
A store that becomes 30 times slower at any load costs 15% of the operations of the next 15 s, until the first limit has shown that it does not help.

## Retries

500 operations in an outage of 3.8 s send 2,010 requests, or 645 if the store answers `SlowDown`. By its schedule, the former backoff would send about 18 for each. All have succeeded 35 to 274 ms after the end of the outage, or within 440 ms after `SlowDown`. The former backoff took up to 500 ms.

## Requests per endpoint

An idle server sent 4.2 GET/s to each endpoint, because two probes did the same. One is deleted. The other remains, since a restarted object server waits only 1 s for the proof of missing writes.
Each attach still lists every endpoint: keys are spread by their hash, so avoiding that needs another stored layout. Idle connections, 256 for each endpoint and pool, are now 256 for each pool.

## Results on real processes

One run of each script with a debug build, with priority over the machine's other work. An earlier run with the second version of the rate limit is in parentheses.

| Store | Refusals per accepted request | Commit latency, ms |
|---|---|---|
| 300 GET/s | 0.014 (0.05), at 291 GET/s | p99 on the other server: 67 (132), and 43 before the limit |
| 100 PUT/s | 0.024 (0.41), at 82 PUT/s | p50 57 (71), p99 140 (667) |
| 1,000 writes/s | 0.006 (0.03), at 492 PUTs and 493 deletions a second | p50 27 (27), p99 82 (575) |

The script for the last row allows 0.01, so its margin is small. The workloads were not run on this change alone, and neither was Amazon S3.
