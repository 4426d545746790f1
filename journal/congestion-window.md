# A congestion window per server

## Problem

A fleet of 15 servers collapsed just above the capacity of its network. A server behind a full link never answers `throttled`, and that was the only signal that limited a client. TCP limits each of
2,000 connections by itself, so the link's queue grew to seconds, and pings and heartbeats waited in it. On one machine with rate-limited links, goodput fell to 1% of its peak, and 15 live servers were failed over.

The simulated network now has a bandwidth, a cost per packet and an unbounded queue per host. With 0.5.0's client, six simulated servers served 9% of their capacity within 1 s at 1.5 times that load, and none at 3 times.
Eight seconds after the load had fallen, p99 was 16 s.

## Options

| Question | Options | Choice |
|---|---|---|
| Which delay? | The latency of requests; that minus a hold time which the server reports; pings. | Pings lower the limit, and any prompt response raises it. A read of the store takes 30 to 150 ms on an idle link, and more concurrency helps it. A hold time would cost every response, and older servers lack it. |
| When is there a limit? | Always, with slow start; only after a queue has been measured. | The second. A healthy read pays two atomic additions and two clock readings. The price is an overshoot at the start: a queue of 0.1 s at 1.5 times the capacity, and over 1 s at ten times. |
| Where does the excess wait? | In one FIFO; fairly by database. | Self-clocked fair queueing, with refusals from the highest tag. Beside an overloading database, a light one waits at most 120 ms, and 263 ms without the window. |
| When is a read refused? | After 50 ms; beyond a count. | Beyond 32 waiting reads, as in the server. A caller with a fixed concurrency on a slow link is not an excess. Served reads therefore wait longer in an overload: p99 0.43 s on real links of 8 MB/s. |
| What if the path gets longer? | A sliding minimum of the round trip; adopting it after six slow pings in a row. | The second. A sliding minimum rises with the standing queue in a lasting overload. |

Only the chosen options were built.

A client that starts during an overload takes the queue for its round trip, aims higher, and starves the others, which then do the same. So a decrease aims at half of the target, and the target is less than twice the round trip.
Each decrease then shows a lower round trip than the one that was assumed.

## The target delay

One scan keeps 32 reads of 64 KiB in flight on a simulated link of 10 MB/s. The figures are its share of that link. Both directions have one queue, so even an unlimited scan leaves it idle at times.

| Round trip + store latency, ms | 2 | 2 + 30 | 2 + 100 | 30 | 60 + 30 | 100 | 2, later 32 |
|---|---|---|---|---|---|---|---|
| No window | 0.98 | 0.87 | 0.67 | 0.93 | 0.77 | 0.80 | 0.94 |
| 25 ms | 0.97 | 0.69 | 0.79 | 0.92 | 0.66 | 0.89 | 0.67 |
| 25 ms, or twice the round trip | 0.97 | 0.71 | 0.67 | 0.97 | 0.72 | 0.91 | 0.95 |
| **50 ms** | 0.98 | 0.82 | 0.67 | 0.94 | 0.67 | 0.90 | 0.92 |
| 75 ms | 0.98 | 0.91 | 0.67 | 0.96 | 0.71 | 0.91 | 0.94 |

The other rows are from an earlier build, which began to probe later. The worst loss at 50 ms is 13%. A higher target comes close to the 100 ms from which the controller takes a server for slow.

## Result

| At 1.5 and 3 times the capacity | Goodput within 1 s | Longest queue | Failovers |
|---|---|---|---|
| Simulated, 0.5.0 | 0.09 and 0 | 5 s | 0 |
| Simulated, all [other changes](reaction-budgets.md) without the window | 0.30 and 0 | 4 s | 1 |
| Simulated, with it | 0.93 and 0.93 | 0.1 s | 0 |
| The same with 40 clients instead of 4 | 0.84 and 0.89 | 0.5 s | 0 |

With real processes behind six links of 8 MB/s, one run served 4,458 and 4,456 reads/s within 1 s, of the 4,700 that a closed loop gets. Latency was normal in the first second after the overload.

On a healthy cluster, the same nodes served both clients, in alternating runs on a busy host. The new one was built without LTO. Both runs are from before the last fixes.

| | 0.5.0 | With the window |
|---|---|---|
| 150,000 reads/s on 2,000 connections: p50, ms | 0.115; 0.116 | 0.127; 0.121 |
| p99 of the median second, ms | 2.1; 1.7 | 2.2; 0.8 |
| Pause after the loss of the server, ms | 526; 605 | 536; 960 |
| 32 reads in flight on each of 1,000 connections, million reads/s | 1.07; 0.98; 1.00 | 1.09; 0.97; 1.08 |
| Their p50 from the intended time, with a saturated generator, ms | 288; 157; 72 | 1,320; 198; 191 |

The pause of 960 ms had the [deferred lookups](reaction-budgets.md#what-failed) that were fixed afterwards, and was not measured again. The last row may show a higher cost per read, or only the build.

## What failed, and wrong guesses

- **A moving average of the latency** as the drain time of the window. It lags behind a shrinking queue, so decreases were too small, clients adopted the queue as their round trip, and it grew from 48 to 148 ms.
  The least latency since probing began, minus the least ping, has no such lag.
- **A higher threshold for responses that come from the store in bursts.** It mistook a longer path for store latency, and a scan fell to 0.19 of its link.
- **Growth per round trip from the current window.** The first request of a burst does not see the burst's queue, so the limit grew twice. Each request now carries the bytes that were in flight with it.
- **A loss of 35% that two different controllers had, to three digits,** was the simulation's: it delivered a write of 2 MB as one packet. An unlimited scan should have been measured first.
- **Probing only after twice the target** let a sudden tenfold load queue for 2 s, with a goodput of 0.72 over 8 s. It is 0.85 now.

## Limits

- Each client keeps one request in flight, so very many clients still make a queue of one request each.
- The servers' own transfers, and older clients, ignore the delay. Clients then adopt up to 0.5 s as their round trip, and beyond that they starve.
- Heartbeats have no priority on the link. They are prompt because its queue is short.
