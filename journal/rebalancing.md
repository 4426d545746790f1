# Rebalancing

## Problem

Load has three dimensions (reads, ingest, stored bytes), is heavily skewed, and shifts. A move costs
a pause and a prefetch, so the policy must stop by itself.

## Options

| Option | Verdict |
|---|---|
| Move the busiest database from the busiest server to the idlest | One dominant database moves back and forth forever. |
| Balance each resource separately | A move for reads can undo a move for ingest. |
| Lower one potential: the sum over servers and resources of (load / mean)² | Chosen |

The first two were rejected on these counterexamples and not built. With one potential, each move
lowers a non-negative number by a fixed margin, so steady load reaches a fixed point. A property
test checks that. Noise is handled separately: 5 s means, a 20% threshold and a 10-minute cooldown.

Heartbeats carry only the busiest databases of each resource. Reporting every changed database
would grow with the active set, and the planner would never choose the small ones.

## Why it is off by default

It overrides placements that an operator or a benchmark has chosen. On `workloads/rebalance.toml`
it lowers the busiest of three servers from 29,900 to 11,800 reads/s; `fleet-measurements-0.1.0.md` has the run.

Refill does not depend on it. A displaced database remembers its home server, so a rolling restart
ends in the layout that it started from, and the restarted server's disk cache is of use.
