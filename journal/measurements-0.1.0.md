# Measurements of release 0.1.0

At the reference load with its data in memory, read p99 is 0.5 to 0.9 ms, and up to 3 ms on a busy host. That workload passes only
while the one shared disk stays out of its slow phase; otherwise commits miss their targets. With data three times the memory, the disk
is saturated, reads fall behind and bulk commits time out. No report shows a wrong page or a lost commit.

## Method

The machine is a virtual machine with 32 AMD EPYC vCPUs, 125 GiB of memory, one virtual disk and Linux 6.18. It ran nothing else,
but its host has other tenants; *CPU wait* is the time for which they kept its vCPUs from running. Each server has 8 CPUs, and all traffic uses loopback. The servers and the object server share the
disk unless a table says tmpfs. Checksums and authentication are on, and latency is open loop. [Benchmarking](../docs/operations/benchmarking.md)
describes the runner. Figures are of commit 782555b unless they name another. **A cell lists every run, in order, separated by semicolons.**

```sh
target/release/pagestore bench --roofline --object-store-dir /dev/shm --report roofline.json
target/release/pagestore bench workloads/reference-resident.toml --report report.json
scripts/summarize-report roofline.json report.json
```

## Ceilings

| Without a storage engine | Series A | Series B, on a busy host |
|---|---|---|
| Socket, 64 connections, 32 in flight each, M reads/s | 1.96; 2.14; 2.15 | 2.01; 1.90; 1.34 |
| Socket, 1,000 connections, 1 in flight each, k reads/s | 303; 335; 349 | 243; 216; 183 |
| Socket round trip, ms | 0.11; 0.10; 0.11 | 0.15; 0.11; 0.14 |
| Event loops at 150,000 reads/s, p99, ms | 3.1; 0.14; 0.18 | 4.4; 12.5; 14 |
| A relay and an `fdatasync` for one client, p99, ms | 0.41; 0.29; 0.34 | 1.1; 0.83; 0.71 |
| Sequential disk writes, in a short burst, MB/s | 1,514; 1,678; 1,694 | 273; 1,447; 1,079 |

The socket server has one thread per connection, so an event loop can beat it with one request in flight.

The disk has a *slow phase*: once it holds 13 to 26 GB of recently written data, depending on the host, it takes 400 MB/s for about
30 s, at up to twenty times the latency ([measurements](disk-footprint.md)). A reference run adds 22 GB.

## One kind of work at a time

Objects are on tmpfs, each run has a fresh seed, and the ratio to the ceiling of the same run is in parentheses. Series A ran only some rows. In series B,
the CPU wait was 55; 19; 117 s, and even the bare event loops had a p99 above 4 ms. The figures for Neon's pageserver are quoted
from an earlier measurement on the same type of machine: commit 6a35a3e9, buffered I/O, no compression, all data in memory. Its
replay runs PostgreSQL records in another process, and its commit is a SQL `INSERT` with three log replicas, so those two rows are
not like for like.

| Work | Series A | Series B | Neon | Target |
|---|---|---|---|---|
| Reads, 1,000 connections, 32 in flight, M/s | 1.27; 1.33; 1.36 (0.65; 0.62; 0.63) | **1.07; 1.08; 0.96** (0.53; 0.57; 0.72) | 0.26 to 0.29 | 1.2 |
| The same, CPU per read, µs | 6.2; 6.0; 5.9 (1.5; 1.6; 1.6) | **7.4; 7.4; 8.0** (1.9; 1.8; 1.4) | 28 to 31 | 6.5 |
| Reads, 1 in flight, k/s | 413; 483; 468 (1.4; 1.4; 1.3) | **325**; 374; **319** (1.3; 1.7; 1.8) | 91 to 99 | 330 |
| p99 at 150,000 reads/s, ms | **2.5**; 0.21; **1.3** (0.80; 1.4; 7.3) | **12; 12; 19** (2.8; 0.91; 1.3) | 15 to 28 | 0.25 |
| Reads that replay 13 records, no page cache, k/s | | 797; 819; 731 (0.40; 0.43; 0.54) | 84 to 87 | 700 |
| One database's ingest of 72-byte records for 15 s, MB/s | | 202; 250; 208 (0.74; 0.17; 0.19) | 48 to 51 | 200 |
| One database's bulk ingest for 10 s, MB/s | | **408; 564**; 610 (1.5; 0.39; 0.57) | 215 to 228 | 600 |
| Commit p50, one client, no added store latency, ms | 0.61; 0.51; 0.55 (2.5) | 0.66; 0.65; 0.76 (2.6; 2.6; 2.9) | 0.90 to 0.94 | |
| The same, p99, ms | **1.16; 0.71; 0.84** (2.8; 2.5; 2.4) | **3.8; 2.0; 2.9** (3.3; 2.5; 4.1) | 1.36 to 1.40 | 0.7 |
| Longest read during ten moves, ms | 4.8; 3.5; 4.4 | **11; 20**; 7.97 | 16 to 52 | 8 |
| SIGTERM to exit, 2,000 databases, 1 GB ingested, s | | 0.62; 0.65; 0.72 | 5.2 to 5.9 | 2.5 |
| Start to 2,000 databases serving, s | | 1.4; 1.4; **2.1** | 11.3 to 11.5 | 2 |
| Memory per idle database, KiB | | 22; 21; 21 | 430 | 32 |
| Descriptors per idle database | | 0.01 | 1 | none |

Misses are bold.

- On a second machine of this type, while it was quiet, ingest was 338; 328; 310 MB/s for 72-byte records, and 947; 956; 971 MB/s in bulk.
- The open-loop p99 follows the host's wake-up latency, as its ceiling does. The two are measured seconds apart, so a ratio can be far from 1.
- One client's commit crosses six thread wake-ups, which take 47% of its time on this virtual machine ([profile](log-group-commit.md#one-clients-commit)).

## Reference workload in memory

`reference-resident.toml` sends 150,000 reads/s to 2,000 databases for 60 s, beside 200 MB/s of commits, moves, deletes and creates.
The store adds 5 ms to each request. About 450,000 pages are verified in each run. The file ran unchanged, alternately with `baseline` (870070d),
each side with its own load generator, and each run 10 s after the previous one.

| Times in ms | `baseline` | 782555b | Target |
|---|---|---|---|
| CPU wait, s | 4.0; 0.7; 16; 1.2 | 4.2; 8.3; 69; 3.9 | |
| Reads: p50 | 0.19; 0.13; 0.18; 0.14 | 0.11; 0.11; 0.13; 0.10 | |
| **p99** | 30; 5.0; 75; 6.7 | **0.54; 0.86; 2.7; 0.51** | 1 |
| p99.9 | 287; 18; 576; 50 | 1.7; 2.9; 6.0; 1.8 | 5 |
| p99 of the worst second | 394; 19; 641; 97 | 1.9; 3.2; 6.2; 1.8 | 5 |
| p99 of the worst database | 246; 17; 551; 22 | 1.0; 1.8; 4.6; 1.2 | 5 |
| Small commits: p50 | 11; 9.8; 11; 9.8 | 7.4; 7.5; 8.2; 7.9 | |
| p99 | 71; 45; 92; 53 | 12; 76; 21; 68 | |
| **p99 from 3 s on** | 71; 44; 192; 52 | **11.2; 12.8; 21; 49** | 12 |
| p99 of the worst second | 395; 124; 531; 137 | 21; 206; 34; 127 | |
| p99 of the worst database | 80; 54; 243; 55 | 13; 90; 22; 72 | |
| Bulk commits: p50 | 5,986; 8,989; 12,059; 4,795 | 18; 18; 20; 19 | |
| p99 from 3 to 52 s | 10,820; 18,442; 18,665; 9,408 | 35; 36; 46; 92 | 50 |
| Longest pause of a move | 326; 55; 454; 79 | 47; 27; 30; 96 | 100 |
| The same for a busy database | 13,540; 19,125; 19,743; 11,284 | 129; 214; 173; 124 | 250 |
| Longest delete | 181; 276; 192; 191 | 52; 53; 79; 131 | 250 |
| Longest create | 344; 220; 712; 191 | 70; 64; 92; 195 | 250 |
| CPUs used, of 8 | 6.3; 5.8; 5.8; 5.9 | 5.7; 5.6; 5.6; 5.4 | |
| Local write amplification | 1.2 to 1.3 | 0.09 to 0.10 | 4 |
| Store requests/s | 615; 644; 620; 642 | 1,085; 1,084; 1,025; 998 | 1,500 |
| Thresholds that hold, of 16 | 2; 3; 2; 4 | **16**; 14; 7; 14 | 16 |

The row from 3 s on is that of `medium_commits`, which has the threshold; the other rows of small commits are `small_commits` over the
whole run.

**Over the whole of the second and fourth runs, the p99 of small commits is above that of `baseline`,** which leaves its bulk commits seconds behind, and so
writes less. In [traced runs](disk-footprint.md#the-threshold-depends-on-the-host) of an earlier commit, commits were slow exactly
while the disk was in its slow phase, and with objects on tmpfs their p99 was 11 to 16 ms.

## Reference workload on disk

`reference-disk.toml` is the same load with 2 GiB of memory. Each run has a fresh seed, and shares its machine with the series of the same letter above.
`baseline` ended without a report in all four attempts.

| Times in ms | Series A | Series B | Target |
|---|---|---|---|
| Reads: p50 | 0.22; 0.39; 0.27 | 11; 0.32; 5.5 | |
| p99 | 43; 272; 306 | 27,231; 201; 26,893 | 2 |
| p99 of the worst second | 339; 1,227; 1,201 | 30,138; 1,208; 30,211 | 10 |
| p99 of the worst database | 306; 1,036; 1,196 | 30,237; 820; 30,209 | 10 |
| Small commits: p50 | 9.1; 13; 10 | 21; 11; 20 | |
| p99 | 29; 28; 26 | 142; 47; 79 | 12 |
| Timeouts after 30 s | **bulk commits** | **bulk commits, and reads in two runs** | none |
| Disk reads per uncached page | 1.16; 1.12; 1.15 | 1.11; 1.11; 1.13 | 1.2 |
| Local write amplification | 1.5; 1.6; 1.6 | 1.3; 1.6; 1.4 | 4 |
| Thresholds that hold, of 16 | 3; 3; 3 | 1; 3; 1 | 16 |

About 30% of the reads miss the cache, which makes 50,000 to 55,000 disk reads/s. `fio` gets 75,000 to 78,000 from this disk alone, and 56,000 to
61,000 beside 200 MB/s of writes; the workload writes over 480 MB/s. No replacement policy that was simulated saves more than 4% of the misses
([profile](disk-overload.md#the-budget)). The server slowed the bulk senders
in favor of reads. The cold first seconds, and any later disturbance, build a backlog of seconds.

## Latency against load

![Read and small-commit latency at four rates](../docs/images/latency-against-load.svg)

Each point is one 20 s run of `reference-resident.toml` with `--rate-scale`, and the table's commits are `medium_commits`. This and the next
section are from a second machine of the same type, whose host was intermittently busy.

| Reads/s | Read p50 / p99, ms | Small commit p50 / p99, ms |
|---|---|---|
| 37,500 | 0.10 / 1.1 | 7.5 / 13 |
| 75,000 | 0.095 / 1.4 | 7.6 / 14 |
| 150,000 | 0.095 / 0.62 | 7.8 / 14 |
| 187,500 | 0.11 / 2.7 | 8.3 / 34 |

## Options

Alternating runs of 20 s on three fresh seeds. Times are in ms.

| | Read p50 | Read p99 | Small commit p99 | CPU per operation, µs |
|---|---|---|---|---|
| `reference-resident` | 0.092; 0.11; 0.088 | 2.0; 8.1; 1.0 | 29; 164; 16 | 35; 34; 36 |
| with `--tls` | 0.11; 0.12; 0.12 | 0.77; 3.5; 3.3 | 15; 20; 25 | 38; 38; 37 |
| with `--page-cache false` | 0.10; 0.088; 0.084 | 2.1; 1.3; 0.65 | 20; 15; 13 | 38; 35; 34 |
| `reference-disk` at half its rate | 0.13; 0.20; 0.11 | 3.0; 41; 4.7 | 20; 32; 39 | 59; 56; 54 |
| with `--buffered-io` | 0.87; 0.20; 0.21 | 456; 170; 37 | 1,345; 141; 61 | 63; 63; 61 |

The page cache makes no measurable difference on this workload. The journal compares the other choices:
[runtimes](network-runtime.md), [compression and images](disk-footprint.md), and
[group commit and hedging](log-group-commit.md).

## Fleet

[Fleet measurements](fleet-measurements-0.1.0.md) describes the machines and the runs, none of which is at the full rate.

| Target | One machine | Separate machines | Met |
|---|---|---|---|
| Move pause: 100 ms | worst 40 to 46 ms | p50 24 and 28 ms, worst 198 and 484 ms | on one machine |
| Move pause at 40 MB/s: 250 ms | worst 87 to 116 ms | worst 473 and 876 ms | on one machine |
| Read latency after a move is as before | p99 0.85 to 1.2 times; 2.1 times in a fourth run | | in three runs of four |
| Planned restart: exit within 5 s | 3.1 to 4.6 s | 3.1 to 3.6 s | yes |
| Planned restart: no pause above 500 ms | 127 to 274 ms in four runs; 513 ms and 2.5 s in two | small databases: 24 of 30 restarts, worst 1.2 s; the one at 40 MB/s 4.1 and 6.3 s | not always |
| Destroyed server: all serve within 5 s | 3.2 to 4.9 s | 3.5, 4.0, 4.7 and 5.6 s | in all runs but one |
| Other databases' p99 then rises less than 2x | commits 14 to 37x | reads 1.1 to 1.4x, commits 1.0 to 1.3x | on separate machines, from a noisy baseline |
| 20,000 idle databases at 32 KiB each | 28 to 31 KiB | | yes |
| 1,500 wake at once within 1 s | 0.40 to 0.79 s | | yes |
| 1,000 creates/s and 1,000 deletes/s | | sustained for 15 s, with p99 759 and 460 ms | yes |
| Controller, 200,000 databases: 1 core, 1 GiB | | 0.13 cores and 164 MiB; 0.80 to 1.02 cores during those creates and deletes | without margin |
| Controller starts within 10 s | | 1.2 to 3.5 s | yes |
| Standby takes over within 5 s | | 3.6 s | yes |
| Rebalancing converges and does not oscillate | within 30 s | | yes |
| Throughput at 85% of linear | | 108% at 4 servers, 122% at 15, 69% at 100, where the network is the limit | up to 15 |

## Other targets

Cells with three values are from series B of [one kind of work at a time](#one-kind-of-work-at-a-time).

| Target | Measured | Result |
|---|---|---|
| p99 on a page with a million records is within 2× of a fresh page's | 1.02×; 0.97×; 0.39× | met |
| The same at a random past LSN | 2.8×; 1.6×; 0.51× | **missed** in one run |
| A read flood raises other databases' p99 by less than 2× | 1.26×; 1.09×; 1.73×, at 920 to 1,190 MB/s | met |
| The same for a scan | 0.67×; 1.74×; 1.44×, at 390 to 470 MB/s | met in this series |
| The same for a bulk load | 0.47×; 1.43×; 1.17×, at 490 to 600 MB/s | met |
| An uncached page costs at most 1.2 disk reads | 0.97 to 1.16 on the reference workloads | met |
| A cold database's first read takes at most 5 store round trips | 4; 4; 4 (the longest latency over the store's, rounded down) | met |
| Cold scans prefetch | 218; 317; 244 MB/s in the first second, at 20 ms of store latency | met |
| A working set larger than the local disk degrades gradually | Mean read 0.5, 6.1 and 6.7 ms at 0.5, 2 and 4 times the disk (commit 32caf49) | met |
| Local write amplification is at most 4 | 0.09 to 1.6 | met |
| An idle server sends no requests per database | 2 requests/s in all | met |

- Each ratio compares two windows of a few seconds, so the host's noise moves it both ways, as the ratios below 1 show.
- On the quiet second machine, the ratios for a million records were 0.89; 0.89; 0.97, and at a past LSN 1.04; 0.75; 1.5.
- A scan delays others only while the heap grows for the first time, because the host takes milliseconds to supply a huge page. In a traced run the
  ratio was 3 during the 2 s of growth, and 1.0 for the rest of the scan ([journal](heap.md#growth-under-reads)).
- In two runs of f941ce1 on a second machine, the ratios were 1.1 and 1.4 for the flood, 2.7 and 2.0 for the scan, and 1.4 and 1.75 for the bulk load.

### On a small machine

These figures are of commit 42aa8c8, built without link-time optimization, on a virtual machine with 8 AMD EPYC vCPUs, 32 GiB
of memory and a disk that writes about 190 MB/s. The server had 4 CPUs, and the object server shared one with the controller. The
host was busy, and took up to 138 s of CPU time from a run, so tail latencies vary widely. Each run has a new seed.

```sh
options="--server-cpus 4 --object-store-dir /dev/shm"
pagestore bench --roofline many-layers,working-set,stored-bytes $options
pagestore bench --roofline memory-limit --server-cpus 4
```

| Target | Measured | Result |
|---|---|---|
| p99 in a database with 100,000 layers is within 2× of a fresh page's | 1.04×; 1.12×; 1.26×, with over 111,000 layers | met |
| Scans and downloads do not evict the working set | 0%; 0.03% of its reads miss after a scan of over 10 GB | met |
| Memory stays within the limit at 10 times the usual data | Peak of 431 MiB resident, with a limit of 512 MiB and 32 times as much data | met |
| Stored bytes are at most twice the retained log plus one image | Peak of 0.67 times that bound, at 60 s of retention | met |
| A deleted database's layers are reclaimed within a minute | At most 1 s, in 100 deletes | met |

- One more run, on a machine whose host took over 50 s from it, had a ratio of 1.35 after reaching only 69,664 layers.
- Garbage collection tolerates a sixteenth of an image, so a large database with very little log can exceed the bound on stored
  bytes by that much. This follows from the policy, and was not measured.

## Other workloads

Each ran three times at its full rates, on fresh seeds, on the busy machine of series B; `many-writers` ran with series A. None had a violation.
Each figure is a p99 in ms unless it says otherwise.

| Workload | Thresholds that hold | Stream or action | Measured | Threshold |
|---|---|---|---|---|
| `analytics` | 1; 5; 1 of 7 | Point reads | **13**; 1.3; **18** | 2 |
| | | Commits | **30; 15; 38** | 12 |
| | | Bulk appends | **1,657; 279; 1,969** | 100 |
| `churn` | 5; 5; 5 of 5 | Reads of history | 0.80; 0.27; 0.97 | 2 |
| | | Deletes | 77; 66; 88 | 250 |
| | | Pause of a move | 55; 38; 62 | 100 |
| `small-disk` | 2; 4; 1 of 4 | Hot reads, from 4 s after a shift | 1.6; 0.42; **181** | 10 |
| | | Reads of other databases | **33**; 16; **353** | 30 |
| | | Commits | **29**; 14; **52** | 15 |
| `cold-start` | 4; 5; 3 of 5 | Longest first read of 1,500 waking databases | 786; 356; 855 | 1,000 |
| | | Steady reads, worst second | **9.5**; 3.1; **7.8** | 5 |
| `history-ranges` | 0; 3; 0 of 4 | Single pages at past LSNs | **4.8**; 1.2; **8.3** | 2 |
| | | Reads of other databases | **7.5; 1.1; 17** | 1 |
| `large-commits` | 2; 2; 2 of 3 | Commits of 16 to 100 MB | 305; 276; 495 | 500 |
| | | Small commits | **33; 16; 50** | 12 |
| `many-writers` | 1; 1; 0 of 2 | Reads | 0.88; 0.36; **2.0** | 1 |
| | | Commits | **23; 16; 22** | 12 |

- The first and third runs of series B are several times slower than the second in most workloads, and were not profiled. On the second machine, one run of
  8941130 held 5 of 7 thresholds of `analytics`, 3 of 4 of `small-disk`, and all of `churn` and `cold-start`.
- In `small-disk`, all reads go to object storage in the second after each shift of the working set. Databases
  [take turns there](disk-eviction.md#taking-turns-at-object-storage).
- The misses of `analytics` fall in its bursts, when the disk takes 850 to 910 MB/s of writes beside up to 30,000 reads/s. Its latency then rises from 0.2 to 1.7 ms,
  and the server slows the bulk appends. Without that, one run had 112 ms for them, and 18 ms for commits.
- One connection uses at most one core of a server. One database with small commits reached that at about 160,000 operations/s.
- With 20,000 active databases, a commit takes 30 µs of the one CPU for commits, which is saturated at about 30,000 commits/s
  ([profile](log-checkpoints.md#passes-over-all-databases)).
