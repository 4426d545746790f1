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

## Third measurement

Commit daa69cd9 ran alternately with 0.4.0 by the same method, without the sampler, on a virtual machine with 32 AMD EPYC vCPUs that ran nothing else.

**In `reference-disk`, two of the three runs of daa69cd9 had timeouts: 19,491 and 66,085. 0.4.0 had none.** A timeout is a violation, so this is a bug. Its cause is unknown.
No run had another kind of violation or a killed server.

Latencies are p99 in ms, in the order of the runs.

| Workload | Figure | 0.4.0 | daa69cd9 |
|---|---|---|---|
| `reference-resident` | Thresholds held, of 16 | 11, 13, 16 | 16, 16, 16 |
| | Timeouts | 0, 0, 0 | 0, 0, 0 |
| | Reads | 1.24, 0.581, 0.570 | 0.552, 0.379, 0.475 |
| | Reads of large databases (`large_reads`) | 1.11, 0.534, 0.513 | 0.493, 0.334, 0.423 |
| | Reads of small databases (`small_reads`) | 1.32, 0.621, 0.603 | 0.593, 0.408, 0.496 |
| | Commits | 32.4, 32.1, 31.6 | 34.1, 29.8, 29.8 |
| | Small commits (`medium_commits`) | 14.7, 12.3, 12.0 | 11.8, 11.5, 11.9 |
| | Bulk commits (`busy_commits`) | 34.4, 34.2, 33.7 | 38.1, 32.0, 32.1 |
| | Longest pause of a medium database's move, ms | 37.3, 44.1, 39.7 | 42.6, 17.6, 37.1 |
| | Pause of the busy database's move, ms | 98.3, 196, 143 | 80.2, 123, 118 |
| | Longest pause of a create, ms | 17.1, 15.5, 14.4 | 13.9, 23.2, 16.1 |
| | Longest pause of a delete, ms | 11.3, 11.4, 13.3 | 10.8, 14.0, 10.7 |
| | Server CPU per operation, µs | 45.0, 39.6, 38.9 | 39.3, 35.0, 38.3 |
| | Steal time, s | 6.91, 0.46, 1.46 | 0.74, 0.29, 0.43 |
| `reference-disk` | Thresholds held, of 16 | 4, 2, 2 | 2, 1, 3 |
| | Timeouts | 0, 0, 0 | **19,491**, **66,085**, 0 |
| | Reads | 546, 4,134, 2,812 | 23,107, 28,578, 199 |
| | Reads of large databases (`large_reads`) | 1,005, 4,911, 4,199 | 24,086, 30,000, 508 |
| | Reads of small databases (`small_reads`) | 5.73, 31.4, 10.3 | 83.3, 4,249, 9.07 |
| | Commits | 518, 1,791, 5,625 | 13,176, 5,767, 979 |
| | Small commits (`medium_commits`) | 12.9, 13.1, 12.7 | 42.5, 15.6, 12.6 |
| | Bulk commits (`busy_commits`) | 634, 1,936, 5,887 | 13,499, 6,422, 1,280 |
| | Longest pause of a medium database's move, ms | 72.6, 1,460, 109 | 1,652, 7,293, 84.2 |
| | Pause of the busy database's move, ms | 1,004, 934, 840 | 13,425, 1,961, 764 |
| | Longest pause of a create, ms | 14.2, 32.8, 15.0 | 230, 74.3, 18.2 |
| | Longest pause of a delete, ms | 18.1, 12.7, 13.3 | 20.5, 3,391, 15.2 |
| | Server CPU per operation, µs | 49.7, 51.0, 49.4 | 52.0, 49.1, 49.9 |
| | Steal time, s | 2.13, 0.68, 0.34 | 35.0, 0.23, 0.79 |
| `synchronous-writers` | Thresholds held, of 7 | 6, 6, 6 | 5, 6, 5 |
| | Timeouts | 0, 0, 0 | 0, 0, 0 |
| | Reads | 0.248, 0.217, 0.236 | 0.365, 0.199, 0.215 |
| | Commits | 4.17, 4.09, 4.36 | 4.34, 4.00, 4.34 |
| | Server CPU per operation, µs | 56.0, 54.0, 55.1 | 58.8, 51.9, 54.6 |
| | Steal time, s | 1.28, 0.88, 1.05 | 4.09, 0.24, 0.25 |

The medians of daa69cd9 compare with the range of 0.4.0's runs as follows:

| Workload | Worse than the range | Within it | Better than the range |
|---|---|---|---|
| `reference-resident` | None | Thresholds held, pauses of the busy move and of creates | Every p99, pauses of medium moves and of deletes, CPU time |
| `reference-disk` | Timeouts, every p99, every pause | Thresholds held, CPU time | None |
| `synchronous-writers` | Thresholds held | Commit p99, CPU time | Read p99, by 1% |

- In `reference-disk`, the first two runs of daa69cd9 were worse than every run of 0.4.0 in every p99 and pause. The median read p99 was 23.1 s against 2.8 s.
  The first had 35 s of steal time, but **the second had the most timeouts with only 0.23 s**, so steal time alone does not explain them. The third had the lowest read p99 of all six runs.
- Three runs each cannot show whether the changes since 0.4.0 caused the timeouts. 0.4.0 had none in its nine runs of `reference-disk` in this file, but [0.3.0 had 436 in one run](cost-of-the-restructuring.md).
- In `reference-resident`, daa69cd9 held all thresholds in three runs, and 0.4.0 in one. Each of its runs had a lower p99 of reads and of small commits than any run of 0.4.0, but 0.4.0 had more steal time in each pair of runs.
  Only the gains in the median p99 of commits (2.3 ms) and of bulk commits (2.1 ms) exceed the width of 0.4.0's range, and in both the first run of daa69cd9 was the worst of all six.
  Its second run had the longest pauses of a create and of a delete. The busy move's pause of 216 ms in the second measurement did not recur.
- In `synchronous-writers`, no run passed, and daa69cd9 held one threshold fewer in two runs. One had 4.09 s of steal time, and the highest read p99 and CPU time of all six. The other had 0.25 s.
- In the other direction, the medians of 0.4.0 are worse than the range of daa69cd9 in `reference-resident` for thresholds held, the three read p99s, small commits, the busy move's pause and CPU time.
  They are better than that range in `reference-disk` for the pauses of creates and deletes. All others are within it.
- The seeds, which thresholds failed, which operations timed out, the longest read and the writers' rates were not recorded.

## Fourth measurement

Commit 3f3ef061 ran `reference-disk` alternately with 9ad502ad, which follows ed613505 of the second measurement, three times each, on a virtual machine with 32 AMD EPYC vCPUs that ran nothing else.
The workload and the settings were unchanged. Each run had a random seed and its objects on tmpfs, and there was no warm-up run.

**No run had a timeout or another violation, so the timeouts of daa69cd9 were not reproduced. Their cause is still unknown.**
**The median read p99 of 3f3ef061 was worse: 1,981 ms against 103 ms.** No run passed.

Latencies are p99 in ms, in the order of the runs. The rows from "Refusals" on are those of the first server, on which all databases start. Sizes and followers are those at the end of the run.

| Figure | 9ad502ad | 3f3ef061 |
|---|---|---|
| Seed | 471296141, 800588110, 41577842 | 998942464, 667756761, 993898288 |
| Steal time, s | 2.29, 0.63, 0.80 | 1.81, 0.44, 0.29 |
| Thresholds held, of 16 | 2, 6, 3 | 2, 4, 4 |
| Timeouts | 0, 0, 0 | 0, 0, 0 |
| Reads | 553, 36.7, 103 | 1,996, 1,981, 204 |
| Reads of large databases (`large_reads`) | 923, 215, 371 | 2,779, 3,210, 511 |
| Reads of small databases (`small_reads`) | 10.7, 3.42, 5.33 | 8.74, 7.89, 6.14 |
| Reads due from 47 to 48 s | 15.7, 17.8, 4.68 | 2.19, 2.62, 12.4 |
| Reads due from 53 to 54 s | 336, 2,242, 2,970 | 6,454, 7,046, 2,358 |
| Reads due from 59 to 60 s | 1,352, 2.06, 17.0 | 1,048, 1,604, 1.12 |
| Longest read, ms | 2,944, 3,774, 4,559 | 7,619, 8,012, 3,080 |
| Commits | 345, 147, 160 | 283, 224, 71.5 |
| Small commits (`medium_commits`) | 17.0, 12.1, 12.3 | 12.2, 12.2, 12.5 |
| Bulk commits (`busy_commits`) | 423, 251, 203 | 360, 257, 87.0 |
| Longest commit, ms | 1,189, 719, 608 | 756, 471, 493 |
| Longest pause of a medium database's move, ms | 40.2, 99.1, 1,048 | 1,115, 1,219, 195 |
| Pause of the busy database's move, ms | 904, 1,014, 683 | 714, 698, 917 |
| Longest pause of a create, ms | 25.9, 20.8, 15.2 | 12.3, 15.0, 14.6 |
| Longest pause of a delete, ms | 10.7, 9.34, 11.5 | 11.1, 12.9, 11.9 |
| Server CPU per operation, µs | 50.1, 47.9, 49.1 | 49.6, 48.1, 46.2 |
| Refusals for `disk_time_ns` | 116,391, 65,200, 97,167 | 215,577, 269,449, 90,384 |
| Refusals for `reactor_cpus` | 140,317, 41,643, 55,237 | 109,131, 59,787, 66,044 |
| Saturation of `disk_time_ns`, s | 3.21, 3.79, 5.10 | 7.43, 8.09, 4.20 |
| Saturation of `reactor_cpus`, s | 17.7, 11.2, 13.4 | 16.6, 12.9, 9.25 |
| Saturation of `executor_cpus`, s | 38.2, 31.2, 36.0 | 37.5, 32.3, 26.8 |
| Cache, MiB | 1,294, 1,354, 1,353 | 1,297, 1,281, 1,384 |
| Hit rate (successful reads without I/O), % | 70.6, 72.1, 71.4 | 71.5, 71.2, 71.0 |
| Mean time in the server of an uncached read, ms | 2.45, 1.72, 2.43 | 3.30, 3.14, 2.26 |
| Block reads from the local disk, millions | 3.03, 2.84, 2.89 | 2.96, 2.94, 2.91 |
| Block reads from object storage | 10, 31, 5 | 5, 20, 66 |
| Disk reads, MiB | 33,781, 30,608, 30,941 | 30,633, 31,085, 32,711 |
| Disk writes, MiB | 11,468, 11,366, 11,723 | 11,190, 11,313, 11,406 |
| Followers on this server | 28, 28, 24 | 28, 28, 26 |
| Followers on the second server | 1,971, 1,972, 1,976 | 1,972, 1,971, 1,973 |
| Commits sent to followers, GB | 12.6, 12.3, 12.4 | 12.3, 12.3, 12.3 |

- The medians of 3f3ef061 are worse than the range of 9ad502ad's runs for the p99 of reads and of large reads, the longest read, the pauses of medium moves and of deletes, the refusals and saturation of `disk_time_ns`, and the time of an uncached read.
  They are better than that range for the longest commit and the pause of creates. Thresholds held, the p99 of small reads and of all three kinds of commits, the busy move's pause and CPU time are within it.
- Three runs each do not establish a regression. The ranges overlap, the seeds differ, and 0.4.0 had read p99s of 546 to 4,134 ms in the third measurement. 3f3ef061 had the higher read p99 and less steal time in each pair of runs.
- The read p99 was printed for every sixth second. In all six runs it was at most 133 ms in the eight such seconds up to 48 s, and 336 to 7,046 ms from 53 to 54 s.
  The busy database's move starts at 52 s. No run without that move was made, so it is not shown to be the cause.
- The two slow runs of 3f3ef061 had about twice the refusals for `disk_time_ns` of 9ad502ad's worst run, with a similar hit rate and similar disk traffic. No resource but the two above refused a request on the first server, and no commit to a follower was dropped.
- Which thresholds failed, when the refusals occurred, the disk's own latency and the second server's counters were not recorded.

## Fifth measurement

Commit 89abd9c3 ran `reference-disk` alternately with 0.4.0 by the same method. A sampler read `/metrics` and `/proc/diskstats` once per second. The host became busy during the fourth run.

**Both had timeouts, so they are no regression.** They led to [a bug in the client's retries](bugs/paced-retries-time-out.md).

| Figure | 0.4.0 | 89abd9c3 |
|---|---|---|
| Seed | 74469448, 752875782, 344532046 | 734253073, 827535174, 806185497 |
| Steal time, s | 0.5, 0.5, 148 | 0.2, 53, 79 |
| Thresholds held, of 16 | 2, 8, 0 | 9, 3, 2 |
| Timeouts | 0, 0, **77,236** | 0, 0, **231,007** |
| Read p99, ms | 956, 5, 29,143 | 3, 7,023, 30,001 |
| Longest read, ms | 5,391, 857, 30,359 | 736, 13,608, 30,201 |
| Commit p99, ms | 646, 48, 19,250 | 35, 1,136, 28,761 |
| Mean time of a disk read from 24 to 30 s, ms | 0.2, 0.2, 1.3 | 0.2, 0.2, 1.2 |
| Mean number of disk reads in flight then | 8, 9, 60 | 7, 10, 65 |

- In both runs with timeouts, the disk was slow and reads were refused from the first seconds on. The first timeouts were of reads that were due at 12 and 7 s, long before `busy_move`.
- In the last run, commits also took 30 s, from 24 to 36 s. The timeouts were not counted by kind. Commits wait in order, so theirs are a plain lack of capacity.
- `busy_move` adds two bursts to the one disk that both servers share. The destination writes up to 300 MB/s, and the source's deletions then discard 320 to 510 MB/s for 2 s.
  In the four runs that already had refusals, the source's block reads fell to between 10,000 and 35,000 per second during the discards, from about 50,000.

## Sixth measurement

Commit fbc37d8a, which fixes those retries, ran alternately with its parent, with the same sampler. To imitate a slow host, `SIGSTOP` paused the first server for 1 to 2 ms at a time, for 10%, 14% and 18% of the 60 s. The seeds were 7001 to 7003.

**The runs show no gain.** The pauses alone caused no timeout, and the host's own noise hit one run only.

| Figure | The parent | fbc37d8a |
|---|---|---|
| Steal time, s | 0.4, 0.8, 0.3 | **216**, 0.2, 0.5 |
| Thresholds held, of 16 | 2, 2, 4 | 0, 4, 4 |
| Timeouts | 0, 0, 0 | **813,507**, 0, 0 |
| Read p99, ms | 296, 3,726, 512 | 30,063, 13, 5,492 |
| Longest read, ms | 3,245, 8,938, 4,381 | 33,985, 960, 9,154 |
| Commit p99, ms | 418, 1,316, 496 | 30,190, 71, 13,487 |

- In the run with timeouts, the server answered 104,000 to 114,000 of the 150,000 reads per second from 10 to 30 s, and 20,000 from 36 to 40 s. Bulk commits took over 30 s too.
  The server stayed busy until its backlog had drained, without the idle period of the fifth measurement.
- The third run of fbc37d8a was overloaded from 10 s to the end, and its parent with the same seed was not. In the second pair, the parent was the slower one.
  Three pairs cannot show whether the fix's additional retries make an overload last longer.

## Seventh measurement

Commit 6236882e, shortly before release 0.5.0, ran four workloads alternately with 0.4.0, three times each, by the method of the first measurement. The seeds were random and were not recorded.
No run had a violation, a timeout or a killed server. Latencies are p99 in ms over the whole run, in the order of the runs.

| Workload | Figure | 0.4.0 | 6236882e |
|---|---|---|---|
| `reference-resident` | Thresholds held, of 16 | 14, 16, 15 | 16, 15, 16 |
| | Reads | 0.94, 0.443, 0.39 | 0.413, 0.463, 0.476 |
| | Small commits (`medium_commits`) | 13.5, 11.7, 11.5 | 11.6, 11.7, 11.8 |
| | Bulk commits (`busy_commits`) | 33.1, 32.4, 30.4 | 31.8, 32.8, 31.8 |
| | Longest pause of a medium database's move, ms | 38.5, 38.8, 49 | 25.2, 42.3, 42.7 |
| | Pause of the busy database's move, ms | 112, 89.7, 84.2 | 178, 79.4, 104 |
| | Store requests/s | 1,409, 1,451, 1,515 | 1,495, 1,501, 1,464 |
| | Server CPU per operation, µs | 43.0, 37.3, 35.9 | 36.3, 37.0, 37.0 |
| | Steal time, s | 0.45, 0.94, 0.46 | 0.39, 1.01, 1.09 |
| `reference-disk` | Thresholds held, of 16 | 5, 5, 7 | 5, 3, 5 |
| | Reads | 1,722, 135, 13.2 | 48, 678, 200 |
| | Reads of small databases (`small_reads`) | 9.07, 3.42, 2.79 | 4.91, 6.09, 4.52 |
| | Small commits | 12.1, 12.0, 11.7 | 11.9, 12.0, 12.5 |
| | Bulk commits | 456, 213, 55.5 | 113, 70.5, 191 |
| | Bulk commits from 3 to 52 s | 42.3, 36.8, 31.7 | 46.3, 53.1, 43.1 |
| | Reads of busy databases from 3 to 52 s | 3.83, 2.5, 1.59 | 2.71, 4.12, 3.93 |
| | Their reads of history then | 10.7, 6.85, 4.21 | 7.84, 10.9, 12.6 |
| | Longest pause of a medium database's move, ms | 1,239, 806, 45.1 | 1,153, 977, 924 |
| | Pause of the busy database's move, ms | 724, 636, 982 | 673, 907, 652 |
| | Server CPU per operation, µs | 47.9, 47.0, 44.2 | 46.7, 46.6, 47.1 |
| | Steal time, s | 0.78, 0.56, 0.35 | 0.38, 0.43, 1.79 |
| `synchronous-writers` | Thresholds held, of 7 | 6, 6, 5 | 6, 6, 6 |
| | Reads | 0.213, 0.226, 0.455 | 0.206, 0.224, 0.228 |
| | Commits | 4.12, 4.01, 4.56 | 3.61, 3.98, 4.15 |
| | Small commits beside the writers, over their value before | 3.39, 2.52, 2.98 | 2.51, 2.21, 2.13 |
| | Serial writer, commits/s | 80.6, 80.1, 79.9 | 83.5, 82.0, 80.2 |
| | Server CPU per operation, µs | 53.3, 54.6, 55.3 | 52.3, 54.7, 55.3 |
| | Steal time, s | 0.42, 1.07, 5.16 | 0.36, 1.00, 1.10 |
| `follower-failover` | Thresholds held, of 9 | 2, 1, 1 | 2, 2, 1 |
| | Longest pause, ms | 4,630, 5,144, 6,181 | 4,252, 4,123, 4,228 |
| | Reads | 4.14, 18.5, 18.5 | 6.14, 2.99, 5.08 |
| | Commits | 2,145, 2,776, 3,499 | 1,724, 1,628, 2,186 |
| | Server CPU per operation, µs | 40.0, 42.0, 43.0 | 40.5, 40.7, 42.1 |
| | Steal time, s | 0.58, 1.17, 9.81 | 0.79, 2.15, 1.74 |

- Only `reference-resident` passes, with both commits. The median of its store requests is 1,495 per second with 6236882e, against a limit of 1,500.
- `synchronous-writers` fails with both, by the ratio of the small commits' p99, whose limit is 2. The earlier comparison below had it pass with 0.4.0.
- In `reference-disk`, the medians of three figures from 3 to 52 s are worse than the range of 0.4.0: bulk commits, in which every run is worse, and both kinds of reads of the busy databases. The cause is unknown.
- The pause of a failover was shorter in every run than in any of 0.4.0, but that gain is less than the width of 0.4.0's range, whose last run had the most steal time.

## Eighth measurement

Commit cc65a4f1 has one later fix of the read path, 3dd1c530, which charges the blocks that a read fetches concurrently. It ran `reference-disk` alternately with 6236882e by the same method. No run had a violation or a timeout.

| Figure | 6236882e | cc65a4f1 |
|---|---|---|
| Thresholds held, of 16 | 6, 5, 5 | 6, 7, 2 |
| Read p99, ms | 6.82, 385, 11 | 13.9, 13.3, **3,765** |
| Small commit p99, ms | 13.1, 12.2, 11.7 | 11.6, 11.8, 12.5 |
| Bulk commit p99, ms | 92.3, 201, 55.9 | 45.7, 94.8, 466 |
| The same from 3 to 52 s | 46.9, 43.9, 38.4 | 35.4, 37.7, 476 |
| Longest pause of a medium database's move, ms | 37.4, 612, 1,324 | 78.9, 25.2, 918 |
| Pause of the busy database's move, ms | 750, 613, 602 | 714, 743, 780 |
| Store requests/s | 1,474, 1,499, 1,515 | 1,577, 1,495, 1,541 |
| Server CPU per operation, µs | 44.9, 47.7, 47.1 | 46.3, 46.3, 48.7 |
| Steal time, s | 0.32, 0.99, 0.52 | 0.45, 0.67, 0.75 |

**The runs show no clear cost.** Of these medians, only that of store requests is worse than the range of 6236882e, by 2%.
The third run of cc65a4f1 was the worst of all six, with a backlog before the busy move and little steal time. 0.4.0 has had such runs too, so three runs cannot attribute it to the fix.

## The figures of release 0.4.0

The manual of 0.4.0 had this comparison. Its 0.4.0 is commit d449b59, whose misses are bold. Each cell has three alternating runs on random seeds.

| Workload | Figure | Target | 0.4.0 | 0.3.0 | 0.1.0 |
| --- | --- | --- | --- | --- | --- |
| `reference-resident` | Read p99, ms | 1 | 0.42; 0.41; 0.41 | 0.68; 0.34; 0.33 | 0.34; 0.30; 0.34 |
| | Small commit p99, ms | 12 | 11.4; 11.6; 11.6 | 19.8; 17.0; 16.9 | 11.3; 10.8; 10.9 |
| | Server CPU time per operation, µs | | 36; 35; 36 | 39; 34; 33 | 35; 33; 34 |
| | Steal time, s | | 0.7; 0.4; 0.8 | 1.4; 0.7; 0.4 | |
| `reference-disk` | Read p99, ms | 2 | **517; 3,582; 1,273** | 2,640; 3,861; 3,794 | 104; 98; 155 |
| | Small commit p99, ms | 12 | **12.8**; 12.0; 11.7 | 18.9; 17.7; 20.1 | 18.9; 14.1; 12.7 |
| | Bulk commit p99 of the whole run, ms | 50 | **200; 214; 164** | 5,751; 3,638; 19,275 | 28,909; 30,002; 30,002 |
| | Requests that timed out | 0 | 0; 0; 0 | 0; 0; 0 | 0; 201,375; 147,636 |
| | Longest pause in a move, ms | 100 | **717; 2,706; 374** | 149; 41; 2,337 | 322; 82; 77 |
| | Store requests/s | 1,500 | **1,744; 1,629; 1,536** | 1,384; 1,424; 1,423 | |
| | Server CPU time per operation, µs | | 49; 45; 47 | 46; 45; 47 | 44; 43; 42 |
| | Steal time, s | | 2.7; 0.4; 1.2 | 0.5; 0.2; 2.4 | |
| The same with `follower_count = 0` | Read p99, ms | 2 | **564; 51; 19** | | |
| | Steal time, s | | 4.6; 0.5; 1.1 | | |
| `reference-production` | Read p99, ms | 2 | **3,343; 398; 604** | | |
| | Small commit p99, ms | | 30; 20; 25 | | |
| | Steal time, s | | 2.5; 0.3; 1.2 | | |
| `follower-failover` | Longest pause, s | 1 | **4.6; 5.4; 3.9** | 11.9; killed at its memory limit; 10.2 | |
| | Read p99, ms | 2 | **2.7; 17; 4.8** | 7,167; none; 6,527 | |
| | Large databases' read p99 in the worst second, ms | 100 | 63; **844; 527** | 9,844; none; 9,375 | |
| | Steal time, s | | 0.8; 10.9; 0.4 | 0.5; none; 0.4 | |
| `synchronous-writers` | Serial writer, commits/s | 72 (40 MB/s) | 84; 78; 83 | | |
| | Its p99, ms | 12 | 10.1; 11.0; 10.7 | | |
| | Concurrent writer, commits/s | 1,920 (40 MB/s) | 3,078; 2,832; 3,076 | | |
| | Its p99, ms | 4 | 3.0; 3.3; 3.1 | | |
| | Small commit p99 beside them, ms | 4 | 3.6; 3.6; 3.9 | | |
| | The same, over its value before they start | 2 | 1.8; 1.0; **2.4** | | |
| | Steal time, s | | 1.4; 13.3; 0.5 | | |
