# Reference workloads of releases 0.1.0 and 0.2.0

The [method](../docs/performance.md#method) is that of the current figures.

Each cell has the median and the range of three runs on random seeds, on a machine that ran nothing else. For `reference-resident` the two releases ran
alternately while the host's speed varied. Each passed once, in its run with the lowest values. The highest values of 0.2.0 are from a run with 275 s of steal time.
These workloads have no log servers, so release 0.3.0 adds a store round trip to each commit, for the [watermark](../docs/internals/commit-log.md). Its small commits miss their target in `reference-resident`,
with a p99 of 17.1 ms (16.9 to 17.4); the other 15 thresholds held in [all three runs](cost-of-the-0.3.0-fixes.md#the-watermark-83a833b-to-0f23911).

| `reference-resident` | Target | 0.1.0 | 0.2.0 |
|---|---|---|---|
| Large databases' reads, p99, ms | 1 | 0.58 (0.23 to 0.84) | 0.89 (0.27 to 183) |
| Small databases' reads, p99, ms | 1 | 0.72 (0.28 to 1.36) | 0.80 (0.33 to 48) |
| Reads at past LSNs, p99, ms | 1 | 0.58 (0.23 to 0.83) | 0.99 (0.40 to 182) |
| Small commits, p99, ms | 12 | 13.2 (10.7 to 13.3) | 11.2 (10.8 to 180) |
| Bulk commits, p99, ms | 50 | 33 (31 to 34) | 33 (31 to 2,349) |
| Pause in the move of a busy database, ms | 250 | 97 (93 to 103) | 148 (133 to 984) |
| Server CPUs in use | | 5.8 (4.9 to 5.9) | 5.4 (5.2 to 5.6) |

No run of `reference-disk` passed. The server has too little CPU time to spare, so a cold cache or a slow period of the host starts a backlog. 0.1.0 then gives
up half of the bulk commits, and 0.2.0 delays the reads and commits of its busiest databases. The runs of 0.1.0 are from another machine of the same kind.
Most of the highest values of 0.2.0 are from a run with 110 s of steal time, in which requests reached their timeout of 30 s.

| `reference-disk` | Target | 0.1.0 | 0.2.0 |
|---|---|---|---|
| Large databases' reads, p99, ms | 2 | 15 (12 to 21) | 1,847 (313 to 30,000) |
| Medium databases' reads, p99, ms | 2 | 12 (11 to 13) | 211 (8.4 to 8,429) |
| Small databases' reads, p99, ms | 2 | 12 (11 to 12) | 12 (3.5 to 20) |
| Busy databases' reads, p99, ms | 4 | 17 (15 to 18) | 543 (229 to 30,000) |
| Small commits, p99, ms | 12 | 13.4 (12.9 to 14.0) | 12.2 (11.0 to 30) |
| Bulk commits, p99, ms | 50 | 30,000 in each run | 2,906 (2,897 to 30,000) |
| Ingest, MB/s | 202 | 101 (93 to 107) | 202 (118 to 202) |
| Cache at the end, % of the memory limit | 70 | 55 (55 to 56) | 56 (50 to 58) |
