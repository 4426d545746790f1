# Two verdicts, and faults that all servers share intermittently

## Problem

A store answered 403 to half of the writes below `databases/`, for all servers alike, and servers were failed over. Three refused probes in a row made a server
look isolated, and one accepted probe of any other made the store look healthy. The detector had eight verdicts, each with its own test for a shared fault, and
all those tests required most servers to fail *at the same time*.

To find the rest of that kind, the simulated cluster ran 300 s of commits and flushes under nine kinds of random faults, with probabilities of 0.2, 0.5, 0.7 and 0.9,
on 2, 3 and 6 servers. Six kinds caused failovers, both before and after the verdicts were merged. After it they were 308 in all: 48 from rejected layers, and the others from requests that hang or from log writes that nearly all fail.

## The verdicts

A lease has expired, or a server is worse than its peers by latency, store access or reachability. One function makes that comparison. A stalled log and stalled
reads are one criterion, whose timeouts were already equal by default. The three verdicts about an unreachable address are one with two timeouts.

One timeout for all criteria was not tried. A server that only the controller cannot reach must keep serving, and one that nobody reaches must go in 2 s.

## Options for intermittent faults

Rejected layers fell from 48 failovers to 0 with three changes, which were measured only together. A round of probes counts as refused only if all four are. A server
that had any probe refused reports no success for 5 s. And half of the servers must report a success, since among hundreds some always would.

For stalls, the timeout became a multiple of the median peer's peak stall, which decays. Each row is one run of the 72 scenarios of those six kinds, with the changes above:

| Multiple | Half-life | Limit of the peak | Failovers |
|---|---|---|---|
| 4, as for latencies | 14 s | 10 s | 88 |
| 8 | 14 s | 10 s | 17 |
| 8 | 35 s | 10 s | 4 |
| 8 | 35 s | 2.5 s | 8 |
| 8 | 35 s | 2 s (chosen) | 4 |
| 8 | 35 s | 1.25 s | 15 |

The difference between 4 and 8 failovers is noise. A limit of 10 s would allow a timeout of 80 s after an outage, and 2 s allows 16 s.
Comparing error rates was rejected without a trial: servers of 0.3.0 do not report them, and a request that hangs is no error until its timeout.

## What remains

All four remaining failovers were in clusters of two servers. Three came within 25 s of the start of a fault that lets a fifth of the log writes hang. Until a peer has
stalled too, that looks like the fault of one server, which must be failed over within 5 s.

The cost is a slower failover while the median server has stalls above 440 ms.
In a simulated cluster of three, a commit on a server that lost the store 0, 11, 30 and 90 s after an outage took 12.8, 10.8, 8.0 and 3.8 s.
