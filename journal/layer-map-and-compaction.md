# Layer map and compaction

## Problem

A read at any LSN must cost about one disk read, whether the database has ten layers or 100,000,
while flush and compaction write at most four times what is ingested. On the reference load they
share one disk queue with 60,000 reads/s, so every rewritten byte costs read latency.

## Options for the map

| Option | Lookup | Change | Verdict |
|---|---|---|---|
| A list of runs, merged in tiers without limit | O(log n) runs, each searched | cheap | History is rewritten once per tier. At 40 MB/s and fan-in 8, a day of log is rewritten 5 times (calculated). |
| A persistent search tree with one version per LSN, as in Neon | O(log n) per layer visited | removing an old layer rebuilds all later versions | Garbage collection removes old layers every second. |
| Fixed ranges of pages, each with a stack | O(log n) | O(log n) | Page numbers are 64-bit: 100,000 scattered pages would make 100,000 files. |
| **Ranges that split as data arrives, each with a stack** | O(log n) | O(log n) | Chosen. |

Partitions are only an index: a search checks each file's own rectangle. A flush that planned its
files against boundaries which a concurrent image has since refined is therefore still right, and
the boundaries need not be stored.

## Options for compaction

The textbook order is: flush to files that span all pages, merge those into partitioned files, then
make images. That writes every byte at least twice. Here a flush writes partitioned files directly,
unless that would make many small ones, and appended pages start new partitions. A bulk load is
written once (`a_bulk_load_is_never_rewritten` asserts under 1.25 times). Only deltas under 4 MiB
are merged. Larger ones get an image on top once they are three times its size (first twice; see
[disk-footprint.md](disk-footprint.md)).

## Long chains of one page

An image per partition does not help a page with 400,000 records in one delta. The writer puts a
redundant image after every two pages' worth of a page's records, which adds at most half to that
page's log. It needs the page's state, which the final flush may not download, so the image is
optional. The obvious design carries the state along while writing. That is wrong below `oldest_lsn`,
where garbage collection has removed the base but a straddling delta still has records, and across a
shrink, which is recorded in another file. The writer replays only from an image in the open
chunk when the map shows no shrink since, and otherwise uses the read path.

## Shrinks

A shrink cannot be turned into per-page tombstones, because ingest never reads. It stays in the
commit table, and the map indexes the few files that have one. The trap is garbage collection:
dropping an expired commit table would make a dropped page reappear in a partition that has no newer
image. A file with a shrink therefore stays until no reachable file has an older page above it.

## Retention and commit time

Retention promises every LSN that *was the durable LSN* within the period. A commit's time is taken
at admission, and an outage can put minutes between the two. Each file therefore records the longest
such delay of its commits, and expiration adds it.

## One read path

The search does no I/O. It returns the blocks that it lacks, and runs again when they have been
fetched. A miss repeats a search of about a microsecond, beside a disk read of 50 or more. In return
the cached read, the uncached read and image creation are one function, and the blocks of all layers
are fetched concurrently.

## Planning with 100,000 partitions

The benchmark reached 6,810 layers and showed a read p99 of 3.3 times a fresh page's. The guess was
that the map's trees were slow. That ratio did not reproduce (0.75 on another machine): it compared a
few thousand reads each from two different periods. Both streams now run at once.

What did not scale was planning. Each flush visited every partition three times: for the read depth,
the next job and the next retention image. Appending 39 MB/s as layers of three pages, on 4 of 8 vCPUs:

| | Layers | Commit p99 | CPUs used | Read p99, deep / fresh |
|---|---|---|---|---|
| Visit every partition | 104,724 | 23 s | 2.2 | 4.69 / 4.46 ms, with flushes still behind |
| **Index the partitions by their run count** | 83,308 (compressed) | 0.34 s | 1.0 to 1.4 | 0.251 / 0.222 ms |

These are single runs on two virtual machines. Planning now starts at the deepest partition and stops
below the depth at which a job can be due. A flag per partition that says whether it has a job would
also skip deep partitions without one. It was not built, because it needs the policy inside the map.

Garbage collection got [its own index](large-database-compaction.md#garbage-collection) later.

## Boundaries that are not stored

Boundaries are derived from the files, so a split needs no change to the manifest. One simulation seed in over 200,000 (505433 on b6bc1ee)
showed what that misses:

1. An image for garbage collection, at an old LSN, split a partition in two.
2. One half merged its deltas, into an LSN range that encloses a delta of the other half.
3. A newer image of both halves made the old one garbage, and with it the only record of the boundary.
4. The next attach put both deltas into one stack. A search stops at the first delta that ends at or below its image, so it could
   miss the enclosing one and return a wrong page. The invariant check of a debug build caught it first.

| Option | Verdict |
|---|---|
| Store the boundaries in the manifest | A format change, and it does not repair manifests that exist. |
| Keep any file that is the last record of a boundary | It retains expired data, and does not repair them either. |
| **Split a partition when an inserted delta overlaps another in LSNs only** | Chosen. Such deltas have disjoint pages, so a boundary always exists. |
