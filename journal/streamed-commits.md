# Streamed commits

## Problem

A commit had to fit in the memory of the client and the server, so `VACUUM` of a 2 GB SQLite database failed. A larger one cannot pass through the log either: it would fit neither
the 11 s of a final flush nor a quick replay.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How are records in any order sorted? | An external merge sort through temporary layers, which replay already had. It now takes several passes if needed, because one merge buffers 96 KiB per run. | Requiring page order. It would save one upload of the data, but only SQLite can promise it. |
| What does a stream block? | Nothing but its own CAS. Any other write supersedes it. | A lock from the first part on. A slow client would keep a new writer from fencing it. |
| How is an uncommitted layer told from proof of an outdated manifest? | A bit in its name. Once the commit is durable, compaction rewrites the one file with the commit table under an ordinary name. | A new layer kind, which changes the format. A marker object, which no manifest lists. |
| When did the commit become durable, for retention? | That rewrite records it. Until then the previous version does not expire. | A fixed bound, which an outage exceeds. |
| What happens in a move? | The client starts again, at most eight times. | Handing the temporary layers over. |

The trap was the final flush. If the stream's CAS has landed but is not yet published, the release conflicts with it, and would then store its own, lower flushed LSN
above the stream's layers.

The first version reserved all of a stream's memory when it began, and kept it for 60 s. A few abandoned streams then throttled all others. The reservation now grows with the parts,
ends when the stream is superseded, and is taken from an idle stream after 5 s if memory is short.

## Measurements

These are single runs of `scripts/measure-large-commit` on a busy machine, against a server with 1 GiB.

| Run | Time | Peak resident memory |
|---|---|---|
| `VACUUM` of 2 GiB | 26 s | server 925 MiB, including its cache; `sqlite3` 568 MiB |
| 2 GiB in no page order, 30 ms of store latency | 27 s | server 273 MiB |

No larger commit has been run. The merge reads its inputs one window at a time, so it is slow if the temporary layers do not fit on the local disk.
