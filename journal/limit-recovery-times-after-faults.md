# Latency after a store outage, and the recovery times of a fleet

Neither was measured again.

**After a 10-minute store outage,** commit p99 was [0.9 s for 50 s](bugs/memory-after-long-outage.md), against a threshold of 100 ms. P5 says "service is normal as soon as the load is".
In that time the server uploads and flushes the commits of 10 minutes, so its load is not yet normal, and no second was without commits. The missed threshold is a matter of speed, and stays a known issue.

**The [fleet](../docs/performance.md#fleet-measurements) misses targets** for a failover of 20,000 databases (12.8 s, against 10), and for mass deletes with drains. Those are targets of speed: P4 limits a shutdown, and no promise limits a failover.
No request failed in the deletes, whose pauses of up to 3.5 s coincided with timeouts of an object server. On one machine, all nodes and generators shared saturated CPUs.
