# The cost of the first fixes after 0.4.0

## Method

Release 0.4.0 (091a6c19) and commit 45d45780 ran alternately, three times each, on a virtual machine with 32 AMD EPYC vCPUs that ran nothing else. Each run had a fresh seed, default settings and objects on tmpfs:

```sh
pagestore bench workloads/NAME.toml --object-store-dir /dev/shm --seed SEED
```

That commit has the fixes that touch the read and commit paths: the seeded hash of page numbers, the standard library's locks in tokio, the charges for read-ahead and attaches, and flushes within two minutes.
It lacks the later fixes of erasure from logs, of reservations and of prefix tokens' connections, which were not timed. No run had a violation, a timeout or a killed server.

## Results

Latencies are p99 in ms, in the order of the runs.

| Workload | Figure | 0.4.0 | 45d45780 |
|---|---|---|---|
| `reference-resident` | Thresholds held, of 16 | 5, 16, 16 | 16, 16, 15 |
| | Reads | 7.03, 0.41, 0.39 | 0.38, 0.39, 0.42 |
| | Commits | 55.4, 29.5, 28.6 | 29.9, 30.1, 28.6 |
| | Server CPU per operation, µs | 45.7, 35.5, 35.4 | 35.2, 35.1, 36.4 |
| | Steal time, s | 8.81, 0.33, 0.49 | 0.36, 0.44, 0.52 |
| `reference-disk` | Thresholds held, of 16 | 3, 9, 2 | 5, 6, 5 |
| | Reads | 935, 7.4, 4,540 | 6.6, 30.7, 895 |
| | Commits | 230, 36.9, 1,172 | 34.5, 52, 108 |
| | Longest pause of a move, ms | 52, 45, 962 | 623, 644, 745 |
| | Server CPU per operation, µs | 48.4, 44.3, 47.7 | 43.8, 45.3, 46.6 |
| | Steal time, s | 1.05, 0.28, 0.97 | 0.26, 0.41, 0.38 |
| `synchronous-writers` | Thresholds held, of 7 | 6, 6, 6 | 6, 6, 6 |
| | Reads | 0.21, 0.20, 0.27 | 0.19, 0.21, 0.21 |
| | Commits | 4.08, 5.86, 4.66 | 3.80, 3.99, 3.86 |
| | Server CPU per operation, µs | 52.8, 50.9, 56.1 | 51.5, 52.3, 52.7 |
| | Steal time, s | 0.61, 0.26, 2.39 | 0.31, 0.42, 0.55 |

No median is worse than the range of 0.4.0, and no gain exceeds that range's width. One figure needs another look: in `reference-disk`, the longest pause of a move was above 600 ms in all three runs, and in one of 0.4.0.
The cause is unknown. One candidate is that a follower needs its lease for each download, which delays the warm-up of a move over a new link.

These workloads do not show the largest known cost, which is [15 times the PUTs](bugs/lost-pack-cost-an-hour.md) of rarely written databases. Each file in [`bugs/`](bugs) has the costs of its fix.

## Second measurement

Commit ed613505 has the later fixes too, including changes to the executor and to the memory limits. It ran alternately with 0.4.0 by the same method, on another machine of the same type.
A [sampler](where-the-time-goes.md#method) read `/proc` once per second beside both. No run had a violation, a timeout or a killed server.

| Workload | Figure | 0.4.0 | ed613505 |
|---|---|---|---|
| `reference-resident` | Thresholds held, of 16 | 14, 16, 15 | 6, 15, 15 |
| | Reads | 0.67, 0.56, 0.58 | 4.0, 0.55, 0.59 |
| | Commits | 31.5, 31.0, 30.5 | 41.0, 30.6, 31.4 |
| | Small commits (`medium_commits`) | 14.0, 12.0, 11.9 | 18.5, 12.0, 12.2 |
| | Longest read, ms | 80, 78, 62 | 162, 216, 48 |
| | Longest pause of a medium database's move, ms | 50, 39, 41 | 40, 43, 32 |
| | Pause of the busy database's move, ms | 113, 94, 92 | 185, 216, 98 |
| | Longest pause of a create, ms | 18, 15, 14 | 45, 28, 16 |
| | Longest pause of a delete, ms | 10, 12, 9 | 20, 13, 9 |
| | Server CPU per operation, µs | 44.0, 40.4, 40.5 | 39.6, 40.9, 40.6 |
| | Steal time, s | 3.77, 1.72, 2.12 | 97, 1.10, 1.30 |
| `reference-disk` | Thresholds held, of 16 | 5, 2, 3 | 2, 5, 6 |
| | Reads | 40.6, 4,069, 2,674 | 3,407, 63, 5.2 |
| | Commits | 55.6, 572, 624 | 4,398, 145, 73.7 |
| | Small commits (`medium_commits`) | 12.1, 13.4, 13.0 | 23.0, 12.9, 12.0 |
| | Longest read, ms | 2,673, 9,958, 7,609 | 19,876, 1,702, 1,186 |
| | Longest pause of a medium database's move, ms | 1,431, 1,158, 2,931 | 1,620, 62, 43 |
| | Pause of the busy database's move, ms | 1,015, 2,160, 749 | 3,085, 705, 787 |
| | Server CPU per operation, µs | 45.3, 50.2, 50.5 | 51.2, 49.9, 45.5 |
| | Steal time, s | 1.06, 2.26, 2.08 | 43, 2.18, 0.39 |
| `synchronous-writers` | Thresholds held, of 7 | 6, 6, 5 | 7, 6, 6 |
| | Reads | 0.21, 0.24, 0.26 | 0.33, 0.28, 0.20 |
| | Commits | 3.96, 6.22, 4.42 | 4.34, 4.36, 3.92 |
| | Serial writer, commits/s | 82, 77, 76 | 79, 78, 81 |
| | Concurrent writer, commits/s | 3,034, 2,683, 2,713 | 2,646, 2,651, 3,164 |
| | Server CPU per operation, µs | 53.0, 56.5, 57.6 | 58.5, 58.0, 52.2 |
| | Steal time, s | 0.70, 0.92, 0.98 | 3.59, 1.82, 0.38 |

**The runs show neither a clear slowdown nor a gain.** The first run of ed613505 had 97 s and 43 s of steal time in the reference workloads, so only two of its runs there are comparable with those of 0.4.0.

- In both reference workloads, the medians of p99 and of CPU time are within the range of 0.4.0.
- In `reference-resident`, the medians of the longest read and of the pauses of the busy database's move, of creates and of deletes are above that range. Each is a single maximum per run.
  The busy move's pause of 216 ms came in a run with little steal time, and its limit is 250 ms, so it needs another look.
- In `synchronous-writers`, the medians of read p99, CPU time and the concurrent writer's rate are 1 to 6% worse than the worst run of 0.4.0. The two slower runs had the most steal time.
- The longer pauses of moves in `reference-disk` did not recur: this time 0.4.0 had them in every run.
- Which thresholds failed was not recorded, so these runs do not show that `reference-resident` or `synchronous-writers` passes. In the former, the p99 of small commits is at its limit of 12 ms with both commits.
- 0.4.0 itself took 40 µs per operation in `reference-resident`, against 35 µs in the first measurement. The runs cannot tell the other host from the sampler as the cause.
