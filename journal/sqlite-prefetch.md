# Prefetching SQLite rows and overflow pages

## Problem

An indexed query made one serial request per row, and a large value in reused pages one per page.

## Rows of an index scan

| Option | Result |
|---|---|
| Inspect the statement's plan | Needs SQLite's internals, or further SQL on the connection. |
| Fetch the rows of every index leaf that is read | Hundreds of wasted pages for a point query or a covering index. |
| **Wait until two table leaves hold the rows of nearby entries of one index leaf** | Chosen. The table is the root in the schema whose cached path leads to the last leaf. The next rows then descend together, one request per level. |

## Overflow chains

A chain is a linked list, so a client cannot know its pages. A server could follow it, but would have to know SQLite's format.
SQLite extends a chain with the nearest page on the first trunk of the freelist, so a chain in reused pages is still a run, in either direction and with larger gaps.
Following such runs fetches the gaps too: 3,434 pages instead of 708 for a value of 513. Gaps above 48 pages are not followed.

## Requests with an empty client cache

Each row is one run. These are counts, since the machine was too busy for timing.

| Query | Before | After | Change |
|---|---|---|---|
| About 330 rows by an index, in 536 MB | 363 | 55 | row predictor |
| About 4,200 rows | 4,153 | 135 | row predictor |
| 20 rows in descending order | 34 | 23 | row predictor |
| 100,000 rows by descending row id | 127 | 146 | descending runs |
| A 2 MiB value in reused pages | 484 | 91 | descending runs and larger gaps |
| A join over 3,251 pages after another connection's commit | 83,785 | 3,000 | cache entries for one snapshot |

A `VACUUM` that changes nothing in 32 MiB, with a cache of 16 MiB, commits 40 bytes instead of 17 MB now that a transaction keeps the originals of its written pages.

## Wrong guesses

- Descending table scans were reported as not prefetched. The tree predictor already followed them, and descending runs only add requests there. They stay for chains and encrypted files.
- The first version let the other predictors see the prefetched rows. The entries of one key are in row order, so adjacent interior pages looked like a scan.
  Without them, on new random data, 344 rows take 29 requests instead of 383, and 4,125 rows take 115 instead of 4,125. The table has the figures of the first version.

## Against release 0.3.0

An imported database of 1.2 GB had 1.7 million rows, on one server with a store latency of 30 ms. Each query ran three times, in a new client cache, after `db evict`. The host was saturated, and 0.3.0 was a
development build, so only the counts are comparable. The GETs are all those of the server during the query.

| Query | Requests, 0.3.0 | Requests, now | GETs, 0.3.0 | GETs, now |
|---|---|---|---|---|
| About 340 rows by an index | 474 to 490 | 25 to 29 | 962 to 1,087 | 740 to 959 |
| A scan of an index that was filled with the table | 63 | 65 to 66 | 4,728 to 5,040 | 4,337 to 4,662 |
| A scan of an index that was built afterwards | 74 to 75 | 70 to 71 | 214 to 230 | 118 to 226 |

The first query took 9.5 to 13.1 s, and now 1.4 to 1.9 s. The target of a tenth of the requests is met, and that of a tenth of the GETs is not.

**Why the GETs are not coalesced further.** The server already merges concurrent reads within 256 KiB, which is why the third query needs so few. The pages of the second are about 200 KB apart and are read in
key order, and those of the first are 3.5 MB apart. A tenth of the GETs would therefore have to transfer nearly all 1.2 GB. The server starts such downloads, but a read waits only 0.5 s for one, and
[waiting longer was worse](cold-caches.md#first-reads-that-waited-for-a-download). This was reasoned, not built. `VACUUM` or `REINDEX` turns the second case into the third.

## A full scan

With a warm server, a scan of 1.2 GB spent a third of the querying thread's time on decoding the same interior pages. The full client cache had evicted each prefetched parent before its use, so the predictor took it for missing,
and repeated its prediction at every leaf. It now finds parents in the batches, and predicts again only once the missing one has arrived.

| Four runs each, at a load average of 70 to 180 on 32 CPUs | CPU time of the querying thread | Time | Local file |
|---|---|---|---|
| Before | 1.31 to 1.52 s | 1.75 to 2.12 s | 0.54 to 0.86 s |
| After | 0.75 to 0.88 s | 0.93 to 1.56 s | 0.47 to 0.79 s |

The ratios of the pairs were 1.6, 1.7, 2.0 and 3.3, against a target of 2. Other threads use another 1.3 to 1.9 s, much of it to insert pages that the cache evicts at once.

## An independent test

A model that had not written the predictors compared 14 queries with a local file, for pages of 512 bytes to 64 KiB and client caches of 256 KiB and 256 MiB. The data had extreme row ids, blobs that resemble B-tree pages,
auto-vacuum, partial and descending indexes, `WITHOUT ROWID` and FTS5, and another connection committed in the middle of every second query. All results were equal.
