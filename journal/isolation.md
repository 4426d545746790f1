# Isolation from floods and scans

## Problem

A read flood raised the other databases' p99 3.3 times, and a scan 3.0 times. The target is 2.

## How it was measured

`workloads/roofline/isolation.toml` at 25,000 reads/s, with the server on 4 of the 8 vCPUs of a virtual
machine and objects on tmpfs. The hosts were busy: the quiet p99 of one binary ranged from 0.18 to 214 ms,
with the time that the host stole. Variants ran alternately. The comparisons are from the runs in which it
stole under 1 s of CPU time, and a *window p99* is the median over forty 100 ms windows. To take heap
growth out of the comparisons, the memory limit was 1,152 MiB.

## What delays the others

| Cause | Evidence | Remedy |
|---|---|---|
| The scan evicts their pages. | [read-cache.md](read-cache.md) | Fixed there. |
| The scan's turns are long, until the balancer has moved the others away. | The first two windows have a p99 of 1 to 2 ms. | Shorter turns, below. |
| The heap is populated on a reactor's CPU. | 217 of 222 wake-ups of a reactor that took over 0.2 ms followed a populating thread, at 0.5 ms each. | It ends when the heap is full. See [heap.md](heap.md). |

The flood's 3.3 did not reproduce at this scale.

## Shorter turns

A turn limited the fetches that it started, but decoded every page that had arrived. Its yield was also
ineffective: `FuturesUnordered` wakes its own task after a pass over its futures, and a woken task runs
again before any socket is polled. With three reactors and no balancing, so that the others must share
the scan's reactor:

| Variant | Window p99 during the scan, ms | Scan, MB/s |
|---|---|---|
| As it was | 2.13; 2.30; 1.67 | 331; 296; 338 |
| Yield twice while futures are pending | 1.06; 0.99 | 402; 349 |
| **And a quota of page polls per turn** | 0.69; 0.87 | 295; 344 |

The quiet window p99 was 0.19 to 1.17 ms. Reads of one page are not metered, since each was started
within a quantum.

## Tried without a gain

| Change | Reason to try | Result |
|---|---|---|
| Count turns of over 100 µs nine times in a reactor's load (commit 958202d) | A moderate scan does not make its reactor look busy | Window p99 over the quiet one: 1.1, 1.1 against 0.9, 0.9, 2.2. With a scan of 76 MB/s: 0.7, 0.7, 0.8, 1.4 against 0.6, 0.8, 1.0, 1.5, 2.8. Too little to separate from noise. |
| Balance every 50 ms, not 250 ms | React sooner | One bad window at the start, not two, but one run then had a spike every 500 ms. |
| Lend a reactor's CPU to the pools below a load of 0.03, not 0.3 | The pools preempt reactors | No difference. |
| Confine the populating threads to the service CPU | They delay reactors | p99 of 791, 4.6 and 80 ms. They used `madvise` then, and probably starved while holding the memory map lock. |
