# What the restructuring and format level 4 cost

The split of the attachment added two pointers to the path of a read. Attachment eviction, the heap limit, the witness rule and tagged manifests arrived with it.
None was meant to change the speed. Release 0.3.0 and commit 1cae51d ran alternately, three times each, by the [usual method](../docs/performance.md#method).

| Workload | Figure | 0.3.0 | 1cae51d |
| --- | --- | --- | --- |
| `reference-resident` | Read p99, ms | 0.47; 0.52; 0.40 | 0.32; 0.32; 0.47 |
| | Small commit p99, ms | 19.8; 17.5; 17.1 | 16.8; 16.8; 17.4 |
| | Bulk commit p99, ms | 44; 38; 42 | 38; 39; 58 |
| | Pause in the move of a busy database, ms | 119; 99; 176 | 162; 275; 215 |
| | Server CPU time per operation, µs | 40.6; 35.6; 34.6 | 32.9; 33.6; 35.8 |
| | Steal time, s | 0.4; 2.1; 0.5 | 0.3; 0.2; 0.5 |
| `reference-disk` | Read p99, ms | 105; 4,072; 13,877, with 436 timeouts | 7,637; 1,190; 2,694 |
| | Small databases' read p99, ms | 2.6; 22; 9.6 | 5.0; 4.3; 6.5 |
| | Small commit p99, ms | 17.6; 18.7; 19.6 | 19.0; 18.3; 18.2 |
| | Bulk commit p99, ms | 909; 4,933; 10,653 | 21,074; 2,637; 3,175 |
| | Server CPU time per operation, µs | 44.6; 45.9; 47.6 | 46.5; 46.3; 45.9 |
| | Steal time, s | 0.2; 0.3; 0.7 | 0.8; 0.3; 0.2 |
| `follower-failover` | Longest pause, s | 9.2; 12.4; 11.3 | 11.8; 12.6; 17.2 |
| | Read p99, ms | 5,505; 7,615; 7,088 | 6,954; 7,174; 10,623 |
| | Steal time, s | 0.4; 1.0; 1.5 | 0.4; 0.8; 10.9 |
| `synchronous-writers` | Serial writer, commits/s | 16.7; 16.1; 16.8 | 17.1; 16.2; 16.8 |
| | Concurrent writer, commits/s | 161; 161; 161 | 162; 158; 162 |
| | Steal time, s | 0.4; 0.7; 4.6 | 0.9; 0.7; 9.7 |

The ranges of every figure overlap, so these runs show neither a gain nor a loss. The changes were measured only together.
The pause in the move of a busy database needs more runs: its median rose from 119 to 215 ms, and one run missed the threshold of 250 ms. The cause was not examined.
