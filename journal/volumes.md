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
