# The SQLite VFS

## Problem

An unmodified SQLite should run on the cluster without a local file, from several processes, and about as fast as on a local file
once its pages are cached. The VFS interface assumes a file with POSIX locks, and can report only a result code.

## Decisions

[SQLite connections](sqlite-connections.md) and [the write lock](sqlite-write-lock.md) revise the commit point, super-journals and the
reservation.

The function names are those of SQLite 3.55's source. The tests also run 3.40.

- **Hand-written bindings, about 110 lines.** `sqlite-plugin` needs libclang at build time and does not catch panics. The
  pregenerated bindings of `libsqlite3-sys` target 3.45, while Debian 12 has 3.40.
- **The commit point is `SQLITE_FCNTL_COMMIT_PHASETWO`.** `pager_end_transaction` truncates after `xSync`, `sqlite3PagerSync`
  skips `xSync` with `synchronous=OFF`, and a rollback syncs too.
- **A failed commit is `IOERR` or `FULL`, never `BUSY`.** The pager has marked its pages clean by then, and `pager_error` discards
  its cache only for those two codes.
- **Super-journals are refused in the first phase.** With one, `vdbeCommit` ignores errors in the second phase, so a fenced commit
  would be lost silently. SQLite also commits several databases without a super-journal, for example when the main one is in
  memory. A thread-local mark between the two phases catches that case.
- **The file is byte-addressed.** Requiring equal page sizes would break a database that was created with the default of 8,192,
  and any `VACUUM` that changes the page size.
- **One versioned cache per process**, not one per connection. A connection pool then fetches each page once, and a new connection
  starts warm.
- **`max_lag_ms` is 0 by default.** With 1,000, a cached point query in its own transaction takes 1.2 µs instead of 818, because
  the transaction starts without a request. It may then miss another process's commit, which a local file never does.
- **Tasks run on the VFS's own threads, which block all signals.** A C program does not ignore `SIGPIPE`, and `writev` to a killed
  server raises it.

## Several writing processes

Writer epochs alone are safe, but two processes would fence each other at `COMMIT`, where SQLite does not call the busy handler.
Ordinary code with a busy timeout would see I/O errors. A lock file works only on one machine.

The server therefore has an advisory reservation, tied to an LSN. The commit itself ends it, so there is no release request on the
commit path, and a late renewal is harmless. The same request detects a stale snapshot and reports the current epoch.

It is not durable, since that would add an object store write to each transaction. The cost shows in the bank test, where 16 shells
contend for a few hot databases: 200 moves and 10 server kills fenced 41 transactions, beside 48,844 acknowledged ones. A grace period after
each attach would prevent that, but would lengthen every move.

## Prefetching

MB/s for a new client, median of 5, with the pages in the server's memory. The four variants ran at the same time on a 32-core
machine with a load average above 100, so only large ratios mean anything.

| Predictor | Table, 196 MB | Scattered index, 28 MB |
|---|---|---|
| none | 57 | 58 |
| ascending page numbers | 262 | 32 |
| children of interior pages | 427 | 140 |
| both | 425 | 156 |

The sequential predictor stays for overflow chains and backups, which do not follow the tree. Those were not measured.

The first tree predictor stopped at the end of each interior page. Continuing through the next ones reduces a scan of the index to
about 110 requests, but its gain in time was within the noise.

The worst gap was on the server. For a layer without a local file, a read of 128 pages made 128 range requests. Now concurrent reads
within one 256 KiB window share a request, and a lone read is unchanged. The table scan from the object store rose from 79 MB/s
(64 to 142) to 262 MB/s (145 to 416), in consecutive runs of 5 scans. The index scan rose from 33 to 49 MB/s: its pages are too far
apart to share many windows.

## What went wrong

- **`fork` duplicated the thread's random generator.** Two Python children got the same reservation id and fenced each other. They
  would also get the same writer token, and so one epoch, in which the server takes the second commit for a resend: a silent loss.
  `Environment::system` now reads the operating system's generator.
- **`evict` does not make a server cold.** It keeps the memory cache, so the first "cold" scans ran at 1,040 MB/s. The benchmark now
  restarts the server with an empty disk.
- **The bank test miscounted the commits of its setup.** `PRAGMA auto_vacuum = 1` or `2` on an empty file commits by
  itself, and `0` does not, so the test now makes that first commit explicitly for `0`. A model that did not write the test checked
  it: SQLite 3.40.1 on a local file has change counter 1 after modes 1 and 2, and an empty file after mode 0. The assertion is an
  exact equality for every database, LSN = transfers + 2, so a lost or doubled commit still fails it. The earlier version was never
  committed, so the review is of the present test, not of a diff.
