# An import is ordinary commits

## Problem

An import must be resumable, invisible until complete, and reach 500 MB/s on loopback.

## Options

1. **The client writes image layers to the bucket.** Each byte is written once, but the client needs bucket credentials and the layer
   format, and adoption needs a new manifest transition. Not built.
2. **One commit.** It is atomic, but limited to 1 GiB and not resumable. Not built.
3. **Pipelined commits of 1 MiB into a hidden database.** Chosen. It needs no new write path, and restore is the same code.

Each commit raises the page count, so the durable page count is the resume point and the client keeps no state.

The first version left the intermediate commits readable after publication. A time inside the import would have returned a prefix of
the file without an error. The message `expire_versions` now raises `oldest_lsn` first. Its flush took 0.5 s of a 4.7 s import.

A file is identified by inode, size and ctime. A content hash would let a copied file resume too, but costs a full pass before the first
commit and again on every resume.

## Measurements

The current figures are in `docs/guides/import-export.md`. Export and a directory import on tmpfs pass 500 MB/s. **One file does not**, except in
single runs (682 and 595 MB/s). The machine was shared and busy throughout.

| Observation, for 1 GiB | Conclusion |
|---|---|
| The client uses 1.1 to 2.0 s of CPU on several threads. `db show` reports `throttled` at 256 MiB unflushed. | The flush is the limit, not the client. |
| The disk receives 3.1 to 3.3 GiB, and `dd` writes 691 MB/s to it. | On one disk, option 3 cannot reach the target. |
| On tmpfs, 44% of the server's samples are the kernel zeroing new pages in background threads. | The layer buffer and the cache file both need fresh memory. |
| `MIMALLOC_PURGE_DELAY=-1`, alternately: 4.0, 1.8, 2.4 and 3.1 s, against 2.9, 2.9, 2.9 and 3.2 s. | Inconclusive. |

A wrong guess: that one flush job takes all 256 MiB and so never overlaps with ingest. It takes at most half.

Not tried: overlapping one job's encoding with the previous job's uploads, reusing layer buffers, and option 1.
