# A file system for unmodified PostgreSQL

## Problem

Only SQLite ran on pagestore. Replacing PostgreSQL's storage manager needs a fork of it, and an `LD_PRELOAD` library would have to emulate the kernel for many processes.
A FUSE prototype ran PostgreSQL and MariaDB, but could not become the product:

- It gave each inode a fixed range of 2^20 pages. Size limits and exports count the page count, so 1,000 files looked like 8 TiB.
- It loaded all inodes at mount time.
- One thread did everything, and a write that needed a page blocked all other requests.

## Decisions

**Transactions that abort, instead of locks across I/O.** A request runs on cached pages under one lock, and aborts if a page is missing. Locks per inode with asynchronous
reads were the alternative. They allow a half-applied request at the moment of a commit, so they would need a barrier for the prefix rule. With aborts, the file system has no I/O,
and the model test controls when each fetch and commit ends. The cost is one repetition per level of cold metadata.

**No metadata in memory, except cached pages.** An in-memory index would have to be rolled back on an abort, and loaded first. So directories are hash tries in pages:
a cold lookup among 10,000 names reads at most 12 pages, including the superblock and the inode.

**Extents of one size, 64 KiB.** Size classes waste less of the limit on small files, but then a deletion does not always make room for another file. A map per page would make the index
eight times larger; now one index page covers 128 MiB. Unused pages of an extent are zeros, which cost nothing in the bucket.

**The page count grows in advance.** The server checks the size limit when a commit arrives, long after `write` has returned, and a polled limit can be outdated. Allocating only below
the durable page count makes a refused commit repeatable without its growth. So `fsync` never reports `ENOSPC`, on which PostgreSQL would panic.

**One commit in flight.** PostgreSQL flushes its WAL under one lock, so it has one waiting sync anyway. Under the prefix rule that sync cannot overtake earlier bulk writes. Their amount
can be bounded, though: 1 MiB per file in the open commit, and the same in flight. This needs `Database::commit`, because a `Writer` ends at a refused commit.

**What is shared with SQLite.** The page differences come from `session`, and the hold of a past version from `transfer`. The session's cache and transactions were not usable: they keep
snapshots valid while other processes write, and block until a commit is durable. A volume has one writer, and must read its own uncommitted pages while a commit is in flight.

**Pausing, not killing, in a partition.** An instance that cannot reach the cluster may have been fenced, and PostgreSQL answers from shared buffers without any request. Killing it
would turn each outage into a crash. `SIGSTOP` after 10 s bounds the stale answers and only delays queries. Process groups do not reach PostgreSQL's backends, which call `setsid`.

**A guard process.** The first version relied on the parent-death signal, which reaches only the direct child. Below `sh -c`, PostgreSQL would outlive a killed daemon,
with its shared buffers. A PID namespace needs privileges, and changes the ids in `postmaster.pid`. So a second process is the subreaper, and kills the tree.

**An overlay for past versions.** A temporary branch needs the admin token, and leaks after a kill. Memory alone is unbounded, since recovery can rewrite gigabytes. So changes go to an unlinked file.

## Checks

| Check | Result |
|---|---|
| The reference model, 500 seeds of 800 requests, with every LSN compared | No difference. The first run found one in the model, which linked a deleted file. |
| PostgreSQL 15.18 under pgbench: 100 kills, 33 fences, and 133 starts from random LSNs | No acknowledged row was lost. The balances, `pg_amcheck` and `pg_checksums` passed. |
| Its regression and isolation suites, with a cache of 16 MiB | 217 and 115 tests passed. |
| `fsx`: 100,000 operations, and 20,000 on a file of twice the cache size | Passed |

These ran before the guard process and the read-ahead for concurrent scans existed. The container command of the guide, and mounts by a user other than root, have not been run.

After both long `fsx` runs, the kernel kept the connection after the unmount, so the exit took the library's timeout of 5 s. Three short mounts did not show it. The cause is unknown;
a copy of the mount in another mount namespace would explain it.

## First figures

They only rank the gaps: they are from a **development build, on a 32-core machine with a load average above 100**, whose disk was shared with compilers.
`compare.py` ran the variants alternately, with three log servers, a 30 ms store, and 2 s per throughput test. Cells have the median and the range.

PostgreSQL at scale 10, two rounds:

| | Local disk | Synchronous standby | Volume | Ratio | Target |
|---|---|---|---|---|---|
| TPC-B, 1 client (tps) | 204 (183 to 224) | 118 (91 to 145) | 163 (146 to 180) | 1.4 | 1.0 of the standby |
| TPC-B, 8 clients | 941 (816 to 1,067) | 497 (435 to 558) | 512 (477 to 547) | 1.0 | 1.0 |
| TPC-B, 32 clients | 1,259 (1,205 to 1,312) | 649 (599 to 698) | 729 (709 to 748) | 1.1 | 1.0 |
| `pgbench -i` (s) | 2.33 (2.23 to 2.42) | | 11.0 (10.9 to 11.2) | 4.7 | 1.5 of the local disk |
| Cold reads, 32 clients (tps) | 21,103 (20,308 to 21,898) | | 11,496 (10,898 to 12,093) | 0.54 | 0.8 |
| Cold scan (s) | 0.37 (0.33 to 0.40) | | 0.90 (0.89 to 0.91) | 0.41 of the rate | 0.8 |
| Crash recovery (MB/s) | 9.5 (9.5 to 9.5) | | 9.3 (8.9 to 9.7) | 0.98 | 0.7 |
| First query (s) | 0.16 (0.15 to 0.17) | | 0.40 (0.34 to 0.45) | | 0.5 s |

The recovery rate includes the start of the server, and replays only 6 s of load, so it says little. A run of three rounds exceeded its time limit, and gave no figures.

MariaDB 10.11 with sysbench's `oltp_read_write` on 100,000 rows, three rounds:

| | Local disk | Volume |
|---|---|---|
| Load (s) | 0.80 (0.76 to 0.81) | 1.59 (1.43 to 1.75) |
| 1 client (tps) | 151 (144 to 254) | 133 (127 to 134) |
| 8 clients | 825 (786 to 882) | 805 (794 to 816) |
| 32 clients | 3,012 (2,969 to 3,186) | 2,495 (2,291 to 2,565) |

## Not tried yet

[A later entry](volume-speed.md) has a profile. Measure a release build on an idle machine first.

- Bulk loads have the largest gap. One file advances by 1 MiB per commit latency. The log servers take up to 8 commits in flight, and the share could grow while no other file is synced.
- A missed page passes from a FUSE thread to a task and the connection's task, and back. All reads use one connection.
- The kernel sends sequential reads of only 128 KiB.
- A write to the WAL could start its commit before the sync arrives.
