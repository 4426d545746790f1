# An independent test of the data path

A model that wrote none of it tested the [arena](arena.md), the [page table](page-table.md), planned disk reads, ingest and the shared worker threads. It found no wrong page and no lost commit.
It found [two faults of memory accounting](bugs/commit-buffers-exceed-their-charge.md). All runs used development builds on a busy machine, so they say nothing about latency.

## Do the tests detect a wrong fast path?

A build with debug assertions compares each page with the full search. Each mutation below was compiled into such a build. A dash means that it was not run.

| Mutation | Failed simulation seeds | Fault runner, 8 faults | `thread_races` |
|---|---|---|---|
| The page table ignores shrinks | 1 of 20 | - | Fails |
| It omits one record in 64 | 8 of 27 | Fails | Fails |
| It ignores streamed commits | 36 of 40 | - | Has none |
| It loses its entries when it grows | 14 of 29 | - | Fails |
| A planned read omits the records of its chunk | 7 of 28 | Fails | Fails |
| It omits those of memory layers | 2 of 22 | Fails | Fails |
| An evacuation does not copy the content | 1 of 164 | - | Passes |
| A hit does not check for a page of zeros above the page count | 1 of 159 | - | Fails |
| A hit does not check `oldest_lsn` | 0 of 167 | - | Passes |

The comparison itself detected the first seven. It covers only content, so the last two now have tests of their own in `page_versions.rs`.

## Threads

For these runs, each freed extent was overwritten, so that a use after free or a stale byte would show.

- Saturated servers with 1, 2 and 4 CPUs and 256 MiB served pages of 4, 64 and 8 KiB through moves and deletions. One run had no io_uring. All 633,000 pages matched the reference.
- `thread_races` first failed in 3 of 60 runs, because a read reports `lsn_expired` shortly before the status has the new `oldest_lsn`. The manifest is stored by then, so the test was wrong.
  It now compares with the expiry that can have been requested.
- In two of the saturated runs, cancelled tasks had not ended within the 3 s that a shutdown waits, and were logged as stuck. The guess is that they waited in the run queue, where they keep their low share.
  Whether earlier releases do the same was not tested.

## Memory limit

Slow readers of 4 KiB pages on 700 connections, followed by a large commit, took a server with 1,024 MiB to 1,093 MiB. Since the arena returns the free extents of pinned slabs, the peak is 972 to 995 MiB.
The cache is then empty, since those slabs still count as resident. Shifts between pages of 512 bytes and 64 KiB stayed within a limit of 256 MiB.
