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
