# The catch-up after a 10-minute store outage nearly exhausted the memory

- **Found by** repeating the run that had once ended in an [out-of-memory kill](../small-commits.md#memory-after-a-store-outage).
- **Symptom:** the server was no longer killed, but came within 254 and 208 MiB of its limit. It answered no commit for 11 s, and no read for 4 and 7 s.
- **Cause:** the index copies of the next checkpoint are charged during the outage, but allocated only when it ends: about 1.2 GiB within seconds. The thread that
  shrinks the cache looked only at allocated memory, so it let fragmentation and the cache take that room.
- **Fix:** that thread counts the copies as allocated already.
- **Cost:** during an outage the cache is smaller by those copies: about 2.0 instead of 3.2 GiB at the end of this run.
- **Test:** `memory_of_the_next_checkpoint_is_known_during_a_store_outage` covers the estimate. Only the workload shows the effect on the resident size.

## Runs

`pagestore bench workloads/replicated-log/store-outage.toml --object-store-dir /dev/shm/...` ran with the workload unchanged, and with the server in a memory cgroup of
16,384 MiB. The machine had 32 CPUs and was shared with builds and tests, at a load average of 46 to 276, so the latencies are not those of a quiet machine.

| Nodes | Killed | Peak resident MiB | Seconds without a commit | Commit p99 in the 50 s after the outage | Thresholds met |
|---|---|---|---|---|---|
| Release build of de01b1a | no | 16,130 | 11 | 15.1 s | 0 of 5 |
| The same | no | 16,176 | 11 | 11.9 s | 4 of 5 |
| Optimized debug build with the fix | no | 15,862 | 0 | 0.93 s | 3 of 5 |

The last run is a single one, of a build that also has other changes. Its peak is the resident size at which the server purges free pages, 15,840 MiB. No run had a
violation, and none passed: the p99 after the outage misses its threshold of 100 ms, and the other misses are latency ratios.
