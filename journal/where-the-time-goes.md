# Where the time of the reference workload goes

## With the page directory and the read loop

The server now keeps up with `reference-production` on about 6 of its 8 CPUs, which is 1.8 times the 3.45 cores of a bare program with the same reads, ingest and flushes. **No reference workload passes.**
The median second has a read p99 near the target. The whole run does not, because of a few seconds in which the disk is slow.

Each column is **one run** of the unchanged file, of the code at 758e8b22 without LTO, driven by the generator of 0.5.0. The machine is that of the earlier table, but builds and tests of lower priority kept 80 to 220 threads runnable,
on all CPUs except server 0's, and wrote to the same disk. Server 1 had 4 CPUs. **Latencies are therefore upper bounds, and those of commits and moves say little.**

| Figure | Limit | `production` | `disk` | `s3` | `double` |
|---|---|---|---|---|---|
| Thresholds that held; violations | | 3 of 11; 0 | 7 of 16; 0 | 4 of 14; 0 | 7 of 16; 0 |
| Steal time, s | | 2.2 | 5.6 | 2.0 | 3.9 |
| Initial load; traffic; shutdown of server 0, s | Traffic: 60 | 39; 60; 1.1 | 9.4; 60; 0.8 | 35; 60; 1.2 | 9.5; 60; 1.0 |
| Reads that finished after the 60 s | | 19 | 20 | 15 | 19 |
| CPUs that server 0 used, of 8 | 3.45 for the first two | 6.1 | 6.1 | 5.0 | 6.5 |
| CPU time of both servers per operation, µs | | 42 | 41 | 36 | 24 |
| All reads: median / p99, ms | Median 0.13 to 0.17, a bare exchange | 0.16 / 10 | 0.17 / 96 | 0.10 / 1.3 | 0.13 / 4.7 |
| Their p99 in the median second, ms | | 1.9 | 2.7 | 0.9 | 1.2 |
| p99 from second 3: large; small databases, ms | | 33; 4.6 | 12; 3.8 | 0.93; 1.2 | 2.4; 1.5 |
| The longest read, ms | | 1,633 | 1,121 | 279 | 1,227 |
| Commits of medium databases: median / p99, ms | | 4.3 / 34 | 8.2 / 16 | 2.3 / 169 | 8.1 / 15 |
| Bulk commits: median / p99, ms | | 81 / 185 | 19 / 263 | 79 / 256 | 18 / 52 |
| Moves of medium databases: median / longest, ms | | 532 / 876 | 116 / 155 | 401 / 724 | 88 / 108 |
| The move of the busy database, ms | | 3,529 | 1,795 | 1,919 | 712 |
| **Server 0 from second 3** | | | | | |
| CPUs in user space; kernel; interrupts, % | | 33; 29; 11 | 35; 28; 10 | 27; 21; 11 | 35; 28; 15 |
| CPUs idle with `iowait`; otherwise, % | | 2; 25 | 2; 24 | 1; 39 | 1; 21 |
| 6 reactors: running / waiting for a CPU | | 4.8 / 0.03 | 4.8 / 0.04 | 3.9 / 0.05 | 5.2 / 0.04 |
| Time in which work waited for `executor_cpus`; `reactor_cpus`; `disk_time_ns`, s of 60 | | 17; 3.0; 7.1 | 17; 4.5; 5.2 | 12; 1.1; 0 | 14; 4.9; 0 |
| Reads of the device per second; their mean time, ms | | 46,000; 0.52 | 46,000; 0.48 | Under 600 | Under 600 |
| Cached; uncached reads that took over 2 ms in the server, % | | 0.08; 10 | 0.24; 7.2 | 0.05; few reads | 0.33; few reads |

[The read loop's entry](read-loop.md#what-each-change-gave) divides the reactors' time: 2.7 cores are in the kernel, nearly half of that for sending.

On a quiet machine, three alternating runs of `reference-production` at 5725d805, which lacks the later changes of the loop and the directory, took 44 to 47 µs per operation against 49 to 51 for 0.5.0.
Their read p99 was 143 to 280 ms against 603 to 6,152, and the median second of the calmest had 1.5 ms.

At ed2532c7, with the memory accounts and the limits of clients and store requests, the same comparison gave a read p99 of 20, 178 and 24 ms against 2,138, 2,727 and 4,415, and 46 to 48 µs against 50 to 52.
So the tail has shrunk a hundredfold, but CPU time by only 9%, where the prototype had saved 22%. That gap is not explained. [Performance](../docs/performance.md#reference-workloads) has all runs.

### Why the slowest were slowest

**Measured.** In `production` and `disk`, the slow reads are the uncached ones of large databases, in bursts of 2 to 4 s.

- The bursts are at the cold start, at the busy database's move, and often at seconds 20 and 40, when the working set of the medium databases shifts. Others come at varying times, probably from the other users of the disk.
- In each burst of the `production` run, most transfers took the device over 1 ms for several tenths of a second, although at least 56 were allowed in flight. The device was the limit, and not the server's [estimate of it](disk-time.md#latency-that-the-server-does-not-cause).
- In `double`, the first two seconds are the worst, and the server uses 7.5 to 7.8 CPUs for the first six. Its directory is empty then, so reads search.

**What stands in the way:** the disk at the start and during the move, and then the reactors' slack. They are 80% busy, so a stall takes four times its length to drain. Commits are still handled one by one on them.

**Not measured:** more than one run each, a quiet machine for this commit, the other CPUs' use, and the time of the store's requests. There are two unequal servers and a fixed schedule, so the times at which half and 90% of the machines finish do not apply.

## Release 0.5.0

The reference workload offers 150,000 reads/s and 14,600 commits/s to 2,000 databases for 60 s, with moves, creates and deletes. With its data in memory, the loaded server uses 6 of its 8 CPUs and keeps up.
With data three times its memory, it uses 7 to 7.7, and reads queue for up to seconds. That is 2.1 to 2.3 times a lower bound of the CPU time.

**The size is one virtual machine with 32 AMD EPYC vCPUs and one virtual disk.** No cluster was available, so all traffic uses loopback, and two server processes stand in for machines.
Each has 8 CPUs. Server 0 starts with all databases, and server 1 receives the moved ones. Objects are on tmpfs, behind 5 ms of added latency.

### The table

Each cell has three runs of commit ed613505, in their order. **The host withheld much CPU time from the first run of each workload.** Latency counts from the intended send time, over the whole run.
The letters refer to [how the limits were counted](#limits).

| Figure | Limit | `reference-resident` | `reference-disk` |
|---|---|---|---|
| Steal time over 32 CPUs, s | | 97; 1.1; 1.3 | 43; 2.2; 0.4 |
| **Phases** | | | |
| Whole run, with start and verification, s | | 77; 76; 75 | 83; 79; 78 |
| Initial load of about 6 GiB, s | Not counted | 8.3; 7.9; 7.7 | 8.6; 8.3; 7.4 |
| Traffic, s | 60 (a) | 60 | 60, and then the backlog |
| Reads that finished after those 60 s, of 9 million | | 13; 18; 15 | 92,542; 500; 31 |
| Commits that did, of 876,000 | | 229; 189; 204 | 29,081; 247; 270 |
| Shutdown of server 0, s | | 0.72; 0.66; 0.59 | 0.52; 0.52; 0.47 |
| Shutdown of server 1, s | | 0.57; 0.36; 0.56 | 0.40; 0.43; 0.39 |
| **Throughput and its cost** | | | |
| Reads, MB/s | 1,229 offered (a) | 1,228; 1,228; 1,229 | 1,228; 1,229; 1,229 |
| Commits, MB/s | As offered (a) | 206; 207; 206 | 207; 207; 206 |
| CPUs that server 0 used, of 8 | 2.7; with disk reads 3.3 (b) | 5.9; 6.1; 6.0 | 7.7; 7.6; 6.9 |
| The same, over the limit | | 2.2; 2.2; 2.2 | 2.3; 2.3; 2.1 |
| Disk reads/s | 53,000 to 75,000 (c) | 317; 402; 351 | 50,340; 46,454; 46,122 |
| Disk reads, MB/s | | 3.6; 4.5; 4.1 | 571; 522; 504 |
| Disk writes, MB/s | | 35; 35; 34 | 225; 228; 225 |
| Loopback traffic of all processes, MB/s | | 2,224; 2,201; 2,203 | 2,120; 2,166; 2,144 |
| **Requests: median / p99, ms** | | | |
| All reads | Median 0.10 to 0.12 (d) | 0.15 / 4.0; 0.12 / 0.55; 0.12 / 0.59 | 0.57 / 3,407; 0.32 / 63; 0.18 / 5.2 |
| Reads of large databases | | 0.14 / 4.5; 0.10 / 0.49; 0.11 / 0.54 | 0.67 / 4,326; 0.27 / 220; 0.16 / 11 |
| Reads of medium databases | | 0.15 / 3.6; 0.12 / 0.56; 0.12 / 0.60 | 0.50 / 437; 0.34 / 7.6; 0.19 / 3.0 |
| Reads of small databases | | 0.17 / 3.6; 0.13 / 0.60; 0.13 / 0.62 | 0.50 / 43; 0.35 / 3.9; 0.21 / 2.4 |
| Reads of temporary databases | | 0.17 / 3.6; 0.14 / 0.57; 0.14 / 0.63 | 0.47 / 8.9; 0.33 / 3.0; 0.21 / 2.2 |
| Reads of busy databases | | 0.17 / 3.9; 0.13 / 0.60; 0.13 / 0.59 | 0.53 / 3,442; 0.28 / 63; 0.16 / 4.7 |
| History reads of large databases | | 0.14 / 4.6; 0.11 / 0.60; 0.12 / 0.64 | 0.90 / 4,450; 0.37 / 229; 0.21 / 15 |
| History reads of busy databases | | 0.20 / 4.1; 0.16 / 0.65; 0.16 / 0.63 | 1.9 / 4,101; 1.0 / 198; 0.65 / 41 |
| Small commits, the slowest of four streams | 5 (e) | 8.2 / 19; 7.6 / 12; 7.6 / 12 | 8.4 / 39; 8.0 / 13; 7.6 / 12 |
| Bulk commits of busy databases | 5 (e) | 19 / 46; 18 / 33; 18 / 33 | 28 / 4,470; 20 / 178; 18 / 102 |
| The longest read | | 162; 216; 48 | 19,876; 1,702; 1,186 |
| The longest commit | | 185; 106; 98 | 4,905; 668; 395 |
| **Operations: median / longest, ms** | Not counted | | |
| 27 moves of medium databases | | 85 / 126; 78 / 100; 79 / 98 | 112 / 282; 109 / 139; 98 / 212 |
| One move of a busy database | | 1,268; 723; 668 | 3,613; 1,759; 1,638 |
| 54 deletes | | 57 / 95; 53 / 62; 53 / 71 | 63 / 238; 64 / 81; 58 / 79 |
| 54 creates | | 59 / 150; 56 / 65; 56 / 69 | 61 / 86; 59 / 71; 58 / 74 |
| **Server 0's CPUs during traffic, %** | | | |
| Computing in user space | | 35; 38; 37 | 54; 51; 45 |
| In the kernel, such as for sockets and disk requests | | 24; 26; 26 | 31; 33; 32 |
| Interrupts, including loopback delivery | | 11; 13; 13 | 11; 12; 10 |
| Idle, waiting for the disk (`iowait`) | | 0; 0; 0 | 1; 1; 2 |
| Otherwise idle | | 22; 23; 23 | 2; 4; 12 |
| **Other CPUs, % idle** | | | |
| Server 1 | | 85; 93; 93 | 85; 92; 93 |
| Object server, controller and monitor, with `iowait` | | 74; 81; 81 | 73; 77; 79 |
| **Server 0's threads: running / waiting for a CPU, mean number** | | | |
| 6 reactors | | 4.5 / 0.03; 4.7 / 0.02; 4.7 / 0.02 | 5.8 / 0.03; 5.7 / 0.02; 5.3 / 0.02 |
| 2 service workers | | 1.1 / 0.23; 1.1 / 0.18; 1.0 / 0.18 | 1.4 / 0.47; 1.4 / 0.44; 1.2 / 0.33 |
| The segment thread | | 0.24 / 0.03; 0.22 / 0.02; 0.22 / 0.02 | 0.24 / 0.03; 0.23 / 0.03; 0.20 / 0.03 |
| All others, including disk threads | | 0.04 / 0.10; 0.04 / 0.07; 0.04 / 0.07 | 0.25 / 0.47; 0.24 / 0.39; 0.20 / 0.32 |
| **Waiting in server 0** | | | |
| Time in which work waited for `executor_cpus`, s of 60 | | 16; 13; 14 | 45; 40; 24 |
| The same for `reactor_cpus` | | 5.5; 2.7; 2.8 | 30; 18; 8.2 |
| The same for `compactions`; no other resource had more | | At most 0.3 | 30; 7.8; 2.3 |
| Reads that needed I/O, % | | 0.21; 0.27; 0.23 | 28; 27; 27 |
| Mean time of a cached read in the server, ms | | 0.06; 0.03; 0.03 | 2.2; 0.51; 0.11 |
| The same of a read with I/O | | 0.98; 0.42; 0.44 | 7.8; 1.5; 0.86 |
| The same of a commit | | 16; 14; 14 | 47; 15; 15 |
| Mean time of a disk read in the block layer, ms | | 0.34; 0.14; 0.14 | 0.69; 0.33; 0.26 |
| Time with a request in the disk, % | | 13; 8.7; 8.2 | 97; 96; 94 |
| **The faster half of the seconds / the six slowest, by read p99** | | | |
| Mean of their read p99, ms | | 1.2 / 12; 0.49 / 0.88; 0.51 / 0.89 | 13 / 5,209; 3.4 / 377; 1.2 / 95 |
| CPUs that server 0 used | | 6.0 / 5.5; 6.0 / 6.0; 6.0 / 6.3 | 7.6 / 7.7; 7.6 / 7.7; 6.6 / 7.3 |
| Disk reads, thousands per second | | Under 1 | 45 / 51; 45 / 47; 44 / 50 |
| Mean time of a disk read, ms | | 0.22 / 0.59; 0.16 / 0.13; 0.16 / 0.14 | 0.37 / 1.3; 0.27 / 0.53; 0.19 / 0.32 |
| p99 of a bare socket exchange, ms | | 2.1 / 6.7; 1.8 / 1.6; 1.5 / 1.9 | 2.4 / 3.7; 1.7 / 2.2; 1.4 / 2.0 |
| The slowest second starts at, s | | 52; 47; 49 | 54; 53; 53 |

Steal time is the remainder of server 0's CPU shares. A thread sleeps whenever it neither runs nor waits for a CPU.

### Limits

- (a) The load is open loop, so the schedule sets the least time and the throughput. A server that falls behind shows in latency and in late requests. The rates include those late requests.
- (b) A bare server without a storage engine needed 17.5 to 18 µs per read, which is 2.7 CPUs at 150,000 reads/s. Submitting 46,000 disk reads/s at [14 µs each](reference-disk-capacity.md#where-the-77-cores-go) adds 0.6.
  The bound counts nothing for commits, flushes and compaction, so it cannot be reached. Both costs were measured earlier, the first on a busy host of the same type.
- (c) Random reads of 8 KiB beside 240 MB/s of writes, also measured earlier on a busy host. The reads here average 11 KB.
- (d) The median of a page's exchange over a bare loopback socket, in the same runs. It runs on other CPUs than the server, and its p99 of 1.5 to 3.8 ms is no limit for the server's.
- (e) One write to the object store, whose added latency is 5 ms.

### Why the slowest were slowest

**Measured.**

- Server 0 is the last server because the workload gives it nearly all the work. Server 1 is idle for 85 to 93% of the time.
- In `reference-disk`, the slow reads are those of the large and the busy databases, above all their history reads. The database with the worst p99 was a large one in each run. Small databases had a p99 of 2.4 and 3.9 ms in the two runs with little steal time.
- Its six reactors run for 88 to 97% of the time, and almost never wait for a CPU: requests queue inside the server, not in the kernel's run queue. Even cached reads take 4 to 35 times as long as in `reference-resident`.
- Its slowest second came within 3 s of the start of the busy database's move, at 52 s. That also holds for the three runs of 0.4.0 that alternated with these.
- In the slowest seconds, disk reads take 1.7 to 3.5 times as long, but at most 1.3 ms on average, against a read p99 of 95 to 5,209 ms.
- In the first run of `reference-resident`, the slowest seconds had less server CPU time and a slower bare exchange. In the other two, no second had a read p99 above 2 ms.

**Inferred, and not tested.**

- `reference-disk` is short of CPU time first, as an [earlier profile](reference-disk-capacity.md) found. The disk is at 61 to 95% of its limit, so it would be next.
- The busy database's move adds work to a server that has no CPU time to spare. A backlog that grows toward the end of the run, or the disk's [slow phase](disk-footprint.md), would fit the same times. No run omitted the move.
- The tail of the first `reference-resident` run comes from the host.

### Not measured

- The times at which half, 90% and all machines finish. There are two unequal servers, and the schedule sets the end of their traffic. The initial load was not timed per server, nor was the end of the backlog.
- Sending apart from other kernel work. The earlier profile has 1.5 CPUs for sending, 0.6 for receiving and 0.7 for submitting disk reads. No real network was involved.
- The path of any single slow request, the time of the object store's requests, and why the slowest 1% in `reference-resident` take five times the median.
- CPU shares during the initial load and the shutdown, and the cost of the sampler.

### Method

```sh
pagestore bench workloads/reference-disk.toml --object-store-dir /dev/shm --seed SEED --report report.json
```

The report has the latencies, the phases, the timeline and the servers' [metrics](../docs/reference/metrics.md). Once per second, a sampler on the object server's CPUs read `/proc/stat`, `/proc/diskstats`, `/proc/net/dev`
and each server's `/proc/PID/task/*/schedstat`. Its figures cover the traffic without the first and the last second, are aligned with the report's seconds to about 1 s, and mostly have two significant digits.
The comparison of seconds omits the first three and the last two. The sampler is `scripts/sample-bench` in commit 1d364e9c.

[The cost of the fixes after 0.4.0](cost-of-the-fixes-after-0.4.0.md#second-measurement) compares the same runs with those of 0.4.0.
