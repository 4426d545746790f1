# The client under overload

## Problem

A connection had 1,024 credits for all requests, and an unbounded FIFO behind them.

- At three to four times the server's capacity, goodput fell to zero. The queue grew until each read was sent just before its
  deadline, so the server worked only for callers that had given up.
- In an object store outage, unacknowledged commits took all credits, and cached reads stopped.
- 1,100 reads that waited for the next LSN blocked the commit that they waited for.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How are credits separated? | A window per class, announced by the server; a second connection; the client divides one window. | The client divides it. This needs no negotiation, so it works with servers of 0.1.0, and the default window grew to 4,096 so that reads keep 1,024. A second connection doubles the servers' descriptors. |
| Which reads are waits? | Those above the highest LSN known to be durable; those that the server has refused once. | The second. A reader that learns its LSNs elsewhere knows nothing to be durable, so all its reads would have been waits. The price is one round trip, which overlaps the wait. |
| When does a queued read give up? | After a fixed time; last in, first out; only while a standing queue exists. | A fixed time turns every failover into `throttled`. LIFO keeps goodput, but refuses nothing promptly. So the time counts only while responses arrive, and one gap between responses counts as at most 25 ms. |
| Which retry budget? | Retries as a share of successes; gRPC's, in which every refusal costs. | gRPC's. With the first, a tenth of the admitted reads would be retries throughout an overload, and would set the p99. |
| How does an idle writer learn of a fence? | A long poll for every writer; polling on request. | Polling on request. A request in flight makes the connection ping twice a second, also for the 20,000 idle writers of a server. A long poll also trusts a former owner that is partitioned, while a status request is confirmed. |

Only the chosen options were built; the others were rejected on these arguments.

## Result

`clients/rust/tests/client/overload.rs` offers 2, 4 and 10 times the capacity of a simulated server for 2 s, on the paused clock. At
least 7,900 of a possible 8,000 reads succeed within 100 ms, at most 20 reads take longer to succeed or be refused, and latency is
normal 200 ms after the load.
