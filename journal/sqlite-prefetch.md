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
