# The soak test

## Problem

No run was longer than a few minutes, and the fault runs restart every node, which hides a slow leak.

## Design

| Choice | Alternative | Why |
|---|---|---|
| The runner samples nodes and lists objects | A script beside it | The runner knows the process ids across restarts, and its pass rule judges the result. |
| The SQLite bank runs in rounds, each on new databases | One long bank | Its `transfers` table only grows, so stored bytes could not level off. |
| One of three servers is never restarted | Rolling restarts | A leak accumulates in it. |
| Median of the last third over that of the middle third, at most 1.15 | A fitted slope | Restarts and checkpoints make spikes and sawtooth curves. Growth from zero at a constant rate gives 1.67. |

Resident memory is a weak signal for a server: it keeps freed memory, and a leak would first shrink its
cache. The limit is therefore only 1 GiB, which the cache fills within a minute.

## Runs

All ran on virtual machines with 8 vCPUs, on busy hosts. None had a violation.

| Run | What did not level off | Cause | Change |
|---|---|---|---|
| 20 minutes | Catalog objects: 5 to 34, growth 1.60 | A snapshot came only after 256 chunks, 2.5 hours at this rate. | It now comes once the chunks hold a change per database, and at least 8 chunks. |
| The same | One server's local disk, growth 1.55 | Six busy databases move among three servers; the other two had 0.76 and 0.70. | The test was wrong. It judges the sum. |
| 35 minutes | Log objects, growth 1.16 | See below. Their bytes grew by 1.04. | None, and the limit stays. |
| 60 minutes | Log objects 1.69, log bytes 1.16, read p99 1.97, commit p99 2.50 | Probably the host: the generator's send lag rose from under 0.9 to over 2.3 ms in the same period. | None. |
| 35 minutes, on 42aa8c8 | Log objects 1.18, read p99 1.83, commit p99 1.31 | The same: from under 1.4 to over 2.3 ms. | None. |
| 60 minutes, on 0ab515f, seed 10601, objects in `/dev/shm` | Nothing: it passed. | | |
| The same, seed 10602 | Catalog objects 1.17 | The median of a sawtooth went from 6 to 7; see below. | None. |
| The same, seed 10603, objects on disk | Catalog objects 1.17 | The same. | None. |

The count of log objects is usually 1,500 to 2,200, but it peaked at 29,525 and 32,957. While the disk
is slow, deletions of trimmed segments time out and the next checkpoint repeats them. It recovered each
time. Since f59b519 the object server deletes long lists on several threads. The first run with that
change had no such timeout, and a peak of 4,141. The runs on 0ab515f peaked at 2,146, 2,273 and 3,812.

The report does not record steal time, so `/proc/stat` was sampled every 10 s beside the runs on 0ab515f.
The p99 follows it, which supports the host as the cause of the earlier p99 failures. With seed 10602, steal
time fell from 21% in the first 10 minutes to 0.9% in the fourth, and the median read p99 from 6.9 to 1.1 ms.

## Findings on 0ab515f

**The rule misjudges catalog objects.** Their count cycles between 3 and 10 as snapshots replace chunks,
so the median of a third is 6 or 7 by chance, and 7 / 6 exceeds 1.15. The means of the thirds were 6.25,
6.56, 6.42 (seed 10601), 6.36, 6.42, 6.72 (10602) and 6.46, 6.56, 6.46 (10603). The growth of their
bytes was at most 1.00. Two runs count as failures; the rule for this count was [replaced later](#the-catalog-count).

**Two resources passed, but need watching.** With seed 10602, the descriptors of the restarted server had
a growth of 1.149; the other runs had 1.03 and 1.09. With seed 10601, the object server's resident memory
rose from 374 to 448 MiB over the hour (growth 1.05). The other runs had 348 to 384, and 375 to 375.

**The generator stalls when it starts a server, and longer as the run proceeds.** With objects in `/dev/shm`,
the maximum send lag at a restart rose from 11 and 29 ms at the first to 110 to 259 ms at the last three.
The p99 of unaffected databases during a restart includes this lag. The probable cause is that `pre_exec`
makes the runner use `fork`, whose cost grows with the runner's memory. A [later measurement](#the-stall-at-a-restart) supports this.

## Slow commits on a slow store

Commits were slower on 42aa8c8 than on the build of the 60-minute run. In alternating runs of 30 s, their
p50 / p99 was 11.5 / 522 and 16.7 / 612 ms, against 8.8 / 180 and 7.5 / 164 ms. Only the older build had
link-time optimization. It has not been bisected.

The first suspect was the ingest pacer of 51fe8a0, which slows senders while the disk is slow. It cannot
be the cause: its lowest limit is 6 MB/s per database, and the busy databases write 3 MB/s each. On
0ab515f, every server's limit was also 0 (none) when it was read, after 24 minutes and at the end.

| Objects on 0ab515f | Commit p50 / p99, ms | The same for the 300 small databases | Median p99 of a second, ms | Idle time of the object server's CPU |
|---|---|---|---|---|
| `/dev/shm`, seed 10601 | 7.2 / 95 | 7.1 / 75 | 22 to 26 | 41% |
| `/dev/shm`, seed 10602 | 6.9 / 74 | 6.9 / 64 | 19 to 28 | 48% |
| Disk, seed 10603 | 58 / 794 | 46 / 584 | 279 to 311 | 3% |

With objects in memory, the median commit takes 2 ms more than the 5 ms of injected latency, so the
servers' commit path is not slow. With objects on disk, the small databases, which are far below any
limit of the pacer, are slow too. The object server's one CPU is then saturated, with 63% of its time in
the kernel, at 9,000 writes and 2,250 flushes per second, while a write takes the disk only 0.2 ms. The
idle times are from minutes 26 to 59.

The question remains open for objects on disk. The older 60-minute run had a median p99 of 24 to 28 ms in
its first half, but on another machine, and its CPU use was not recorded. Alternating both builds on one
machine, with the object server's CPU time per request, would show whether the code or the machine differs.

The only change to the object server or the log between the two builds is f59b519, whose deletions keep up, and so take their share
of that CPU. That is the likely cause, and was not confirmed by a bisection. The log now [writes fewer segments](log-group-commit.md#a-store-that-cannot-keep-up)
when the store falls behind.

## The catalog count

A fourth hour, on f72ae84 with 14 vCPUs, failed as two of the three before it had: the median count of catalog objects went from 6 to 7.
Its medians per 10 minutes were 6, 7, 7, 6, 7 and 6. The count is a sawtooth that ends at 10, so one object decides the ratio. The rule
is wrong for so small a count.

### First replacement, reverted: means for a cyclic series

6753eef used the ratio of means for any series whose last four sixths had the same set of values, apart from 2% of outliers. On synthetic
hours it had no false alarm, where the median had 25%. The plain mean, the grouped-data median, the interquartile mean and the maximum had
been rejected: each passed growing series that the median fails (with spikes in the middle third: 910, 72, 69 and 941 of 941).

An independent review found that it was not as strict as the median, and still wrong:

- It applied to every resource, although only the catalog count was misjudged.
- It passed `floor(4.7 + 1.2 t / 3600 + 3 frac(t / 280 + p))`, which the median fails at every phase `p`.
- It had false alarms when 1% of the samples saw the transient count of 11 or 12 during a snapshot.

The mistake was to look for a better ratio. A ratio hardly responds to a leak of this size: at 2 objects per hour, the median fails 110 of
1,760 series, fewer than the 365 of 1,760 that it fails without a leak.

### Second replacement: the controller's bounds

Every other resource, catalog bytes included, has the median ratio again. Below 4,608 databases, `catalog/store.rs` starts a snapshot at the
ninth chunk, and the snapshot is one chunk. With the head and the cluster marker, the count is 3 to 10, and 11 or 12 until the old chunks
are deleted. The minimum of the last sixth must be at most 3, and the p90 of the last third at most 10. The bounds depend on the database
count, so `soak.toml` sets them; a workload without them keeps the median.

| Synthetic hours that fail | Median ratio | Bounds | Source |
|---|---|---|---|
| Bounded sawtooth, period 80 to 600 s | 322 of 1,696 | 0 | Second simulation; the review also had 0 |
| The same with transient counts | | 0 of 3,520 | Review |
| Leak of 1.5 to 13 objects per hour | 110 of 1,760 at 2 per hour | All | Review |
| Leak of 1 per hour | 420 of 1,760 | 1,408 | Review |
| Peak rises by 2 per hour | 7 of 352 | 352 | Review |
| The counterexample above | 32 of 32 | 32 | Second simulation |
| Leak of 1 per hour, period 80 to 600 s | 85 of 1,696 | 1,086 | Second simulation |
| Peak rises by 2 per hour, period 80 to 600 s | 123 of 1,696 | 1,694 | Second simulation |

The bounds do not fail every series that the median fails. Of 1,696 series each, they miss 49 such series at a leak of 1 object per hour,
268 if only the minimum rises by 1, 344 and 19 if only the peak rises by 1 and 1.5, and 387 to 485 at rises of 0.5. From 2 per hour they
miss none. The median fails 5% to 29% of those slowly rising series, and 19% of the bounded ones, so its verdict there depends on the phase.

The minimum lasts until the next chunk: 35 to 41 s (256 chunks in 2.5 hours; 29 in the 20-minute run), or at least three samples. A cycle
takes 280 to 330 s, so a sixth contains at least one. The last third would tolerate periods up to 1,200 s instead of 600 s, but it detects
fewer leaks of 1 per hour (832 instead of 1,086). These durations are derived: no run's samples were kept, and the plot does not resolve
the count. The range 3 to 10 was observed on 0ab515f, and the peak of 10 on f72ae84. Two later hours met both bounds exactly.

## The stall at a restart

A small program held touched memory without huge pages, as the runner does, and started `true` five times each way, alternately. A second
thread wrote to 1 MiB in a loop and recorded its longest pause. Builds ran on the same CPUs, which explains pauses of up to 16 ms.

| Memory | `pre_exec` (`fork`): spawn, ms | Pause, ms | `posix_spawn`: spawn, ms | Pause, ms |
|---|---|---|---|---|
| 64 MiB | 21 to 43 | 8 to 20 | 0.9 to 8 | 0 to 12 |
| 1 GiB | 256 to 442 | 104 to 203 | 0.5 to 20 | 0 to 16 |
| 3 GiB | 723 to 933 | 238 to 480 | 0.5 to 10 | 0 to 16 |

The pause grows with memory only under `fork`, and has the size of the soak's stalls. The runner keeps a sample of each of its 61 million
requests, so its memory grows throughout the run.

| Option | Result |
|---|---|
| `setpriv`, `taskset` and a shell as wrappers | None of them enables transparent huge pages again, which the generator disables. |
| The hook in a `vfork` child | The child shares the runner's address space, so it would enable huge pages for the runner too. |
| The node applies its own limits | `--node-binary` could not run an older build, and the node would allocate outside its cgroup first. |
| A helper process that forks | It needs a protocol for signals and exit statuses. |
| **A wrapper in the runner's executable** | Chosen. It costs one more `exec` per start. |

The runner starts every node with `posix_spawn` as the hidden command `pagestore bench exec-node`. That sets the parent-death signal, checks
that the runner is still its parent, applies the CPUs and the cgroup, and executes the node. `pagestore dev` and the tests, which have
little memory, still use `fork`.

In alternating runs of 6 s with one restart and 1 GiB of extra memory in the runner (development builds), the maximum send lag was 22, 33
and 39 ms before, and 7.4, 5.5 and 9.0 ms after. The cost of `fork` per GiB thus varies severalfold on this shared machine.
In two later hours, the maximum send lag was 33 and 35 ms.

## Figures of the runs on 0ab515f and f72ae84

Three runs of an hour used a release build of commit 0ab515f, each on its own virtual machine with 8 AMD EPYC vCPUs on a shared
host. Two had `--object-store-dir /dev/shm`, and one kept the objects on the servers' disk, which is the default.

**One run passed, and two failed on the count of catalog objects alone.** These builds judged that count by its medians. It cycles between 3 and 10 in every run, and its median was 6 in the middle third
and 7 in the last. Every other judged resource levelled off, including those not listed.

| Median in the last 10 minutes (growth) | Seed 10601, `/dev/shm` | Seed 10602, `/dev/shm` | Seed 10603, disk |
|---|---|---|---|
| Resident MiB: the server without restarts | 884 (1.00) | 870 (1.00) | 905 (1.00) |
| Resident MiB: controller | 38 (1.05) | 36 (1.00) | 40 (0.98) |
| Resident MiB: object server | 448 (1.05) | 384 (1.05) | 375 (1.00) |
| Descriptors: the server without restarts | 1,002 (1.04) | 882 (0.88) | 1,022 (0.97) |
| Descriptors: controller | 37 (1.00) | 37 (1.00) | 39 (0.91) |
| Descriptors: object server | 757 (0.99) | 767 (1.03) | 1,108 (0.98) |
| Local disk of all servers, MiB | 1,338 (1.01) | 1,293 (1.00) | 1,344 (0.98) |
| Layers, MiB | 1,514 (1.00) | 1,462 (1.00) | 1,513 (1.00) |
| Layer objects | 2,537 (1.03) | 2,387 (1.00) | 2,697 (1.00) |
| Commit log, MiB | 119 (1.00) | 124 (1.01) | 126 (0.99) |
| Commit log objects | 1,011 (0.90) | 933 (0.94) | 2,274 (0.96) |
| Catalog objects | 7 (0.86) | 7 (**1.17**) | 6 (**1.17**) |
| Read p99 of a second, ms | 3.8 (1.10) | 1.7 (1.00) | 2.1 (0.71) |
| Commit p99 of a second, ms | 26 (1.00) | 25 (1.12) | 281 (0.91) |
| Not judged: tombstones | 4,316 (1.67) | 4,356 (1.70) | 3,662 (1.67) |
| Whole run: read p50 / p99 / maximum, ms | 0.13 / 5.1 / 4,132 | 0.11 / 12 / 3,647 | 0.16 / 30 / 7,412 |
| Whole run: commit p50 / p99 / maximum, ms | 7.2 / 95 / 3,599 | 6.9 / 74 / 2,595 | 58 / 794 / 6,834 |
| Whole run: longest SIGTERM restart, s | 4.2 | 3.4 | 7.9 |
| Whole run: SQLite transfers | 276,563 | 290,608 | 100,210 |
| Steal time: whole run / worst 10 minutes | 4.1% / 6.5% | 4.7% / 21% | 1.6% / 3.1% |
| Result | Pass | **Fail** | **Fail** |

No run had a violation. Each had 54 million reads, 7.2 million commits, 1.1 million verified pages, 11,100 moves, 3,590 deletes,
18 restarts and 9 kills. No deleted database had a layer in more than one 10 s sample. With objects on disk, the object server
saturates its one CPU, and commits are eight times slower at the median.

A fourth hour, of commit f72ae84 with seed 41, had 14 vCPUs and a faster disk for the objects. It too had no violation, and failed on the
catalog's count alone (6 to 7, peak 10). Every other growth was at most 1.11, and the p99 of a second ended at 1.2 ms for reads and 17 ms
for commits. Builds and tests used the machine's other CPUs during its first 45 minutes.

## The read p99 on 782555b

An hour of 65c113b passed, and one of 782555b failed with a growth of 1.33 in the read p99 ([figures](#figures-of-the-runs-on-65c113b-and-782555b)). It was not repeated, and the rule is unchanged.
Medians of two minutes range from 0.7 to 2.4 ms without a trend: minutes 52 to 54 had 0.75 ms, as the first two had 0.77. Each period above 2 ms also had a median send lag
of 0.13 to 0.37 ms, against 0.05 to 0.09 otherwise. The servers' CPU use stayed at 2.1 to 2.2 cores. Steal time was not sampled, so the host is the probable cause, not a proven one.
The last third and the middle third differ by more than 15% whenever the host's noise does, so this rule needs a machine without other tenants.

## Figures of the runs on 65c113b and 782555b

Two hours had 14 AMD EPYC vCPUs on a shared host, with objects on the servers' disk. Neither had a violation. **The run of 782555b failed on the growth of the read p99.**

| Median in the last 10 minutes (growth) | 65c113b, seed 10701 | 782555b, seed 10801 ([plot](../docs/images/soak.svg)) |
|---|---|---|
| Resident MiB: the server without restarts | 869 (1.00) | 873 (1.00) |
| Resident MiB: controller | 37 (1.07) | 37 (1.10) |
| Resident MiB: object server | 446 (0.98) | 410 (1.00) |
| Descriptors: the server without restarts | 923 (0.98) | 907 (1.00) |
| Local disk of all servers, MiB | 1,312 (0.99) | 1,339 (1.01) |
| Layers, MiB | 1,496 (1.00) | 1,514 (1.00) |
| Layer objects | 2,504 (1.01) | 2,463 (1.02) |
| Commit log, MiB | 114 (0.96) | 125 (1.06) |
| Commit log objects | 1,046 (1.00) | 993 (1.00) |
| Catalog objects: minimum, p90 | 3, 10 | 3, 10 |
| Read p99 of a second, ms | 1.23 (0.96) | 1.27 (**1.33**) |
| Commit p99 of a second, ms | 17.6 (1.00) | 16.8 (1.04) |
| Result | Pass | **Fail** |

Each had 1.08 million verified pages, 3,590 deletes, 18 restarts and 9 kills. Every other judged resource levelled off.

In the failed run, the read p99 per 10 minutes was 0.89, 1.19, 1.11, 0.86, 1.30 and 1.27 ms. It follows the generator's own send lag (rank correlation 0.76), which
points to the host. In the seconds with a send lag p99 below 0.06 ms, it was 0.75, 0.88, 0.79, 0.74, 0.80 and 0.72 ms.

## Runs after release 0.4.0

Both followed [the correction of the rules](bugs/soak-failed-by-its-own-errors.md), with seed 1 and objects in `/dev/shm`. The host had 32 vCPUs and a load average near 100, and its one disk also served builds and tests.
**Neither passes.** Neither found a wrong page, a lost commit or a leak.

| Median in the last sixth (growth) | 60 minutes at 5% of the traffic, without SQLite; nodes of 9ad502ad | 45 minutes at the full rate, with 57 SQLite rounds; d3303142 |
|---|---|---|
| Longest `reclaim_delay_s` | 20 | 20 |
| Resident MiB: the server without restarts | 949 (1.00) | 949 (1.00) |
| Resident MiB: controller | 61 (0.95) | 68 (1.05) |
| Descriptors: the server without restarts | 1,339 (1.00) | 1,698 (1.01) |
| Layers, MiB | 440 (1.00) | 1,473 (1.00) |
| Catalog objects: minimum, p90 | 3, 10 | 3, 10 |
| Catalog without call records, MiB | 0.053 (1.03) | 0.061 (1.00) |
| Not judged: call records, MiB | 0.154 (1.67) | 0.123 (1.66) |
| Manifests, MiB | 1.44 (**1.19**) | 1.89 (1.00) |
| Other objects | 6 (1.00) | 7 (**1.17**; their bytes **1.90**) |
| Read p99 of a second, ms | 8.9 (**1.40**) | 49 (0.57) |
| Commit p99 of a second, ms | 23 (**1.28**) | 112 (0.70) |
| Compared pages | 57,682 | 855,204 |
| Violations | 0 | **7,765 timeouts** |

| Failure | Diagnosis |
|---|---|
| Manifests | Each keeps the digests of its last 256 commits, which take most of its 5 KiB. At 5% of the traffic, most databases need over an hour for that many. At the full rate the size was constant from the second sixth on. |
| Both p99 | Probably the host: the second run began in the first one's 41st minute, on the same CPUs. |
| Other objects | Two objects of about 410 bytes appeared after 2,040 s. One vanished within 10 s of a server's kill, and the other stayed. That fits stored heartbeats, of which each running server has at most one; their keys were not recorded. The rule was wrong for those, and now judges only the ones of ended logs. No run has used it yet. |
| Timeouts | All reads that took 30 s are from between 2,372 and 2,390 s. The recorded ones got `throttled` for their share of `disk_time_ns`, and the first server counted 121 s of a saturated disk. Five volume reproducers and a CI run used the disk then. That is the probable cause, not a proven one: the disk's own load was not sampled. |

## The run before release 0.5.0

Commit c2dc4310 ran for 2,100 s with seed 1, objects in `/dev/shm`, and 113 SQLite rounds of a development build. It had 10 CPUs of a host whose other 22 CPUs and one disk served builds and tests, at a load average of 40 to 230.

**Every check held.** The runner's verdict is "not a pass", only because the workload's duration is an hour.

| Figure | Value |
|---|---|
| Reads; commits; compared pages | 33,418,388; 4,389,863; 668,387 |
| Violations, including timeouts | 0 |
| Longest read; longest commit, ms | 1,986; 931 |
| Highest growth of a judged resource | 1.08, the read p99 |
| Longest `reclaim_delay_s` | 30 |
| Catalog objects: minimum, p90 | 3, 10 |
| Not judged: call records; catalog backups, MiB (growth) | 0.106 (1.67); 0.208 (1.26) |
