# What bounds each task of a page server

The rule: a task that a request or a timer can start repeatedly owns a permit, or has one pending instance per database. This is every place in `server`, `storage`,
`layer-store` and `commit-log` that spawns one, found by a search for the spawning calls. Tasks that exist once per process are left out. **Bold** limits were missing.

| Task | Started in | Bound |
|---|---|---|
| Connection | `connection/mod.rs` | `max_connections` |
| Delegated fetch | `reads/fetches.rs` | `connection_buffer_bytes` |
| Query, and its change search | `control.rs`, `view/read.rs` | `waiting_request_bytes`; both end with the request |
| Administrative operation, and its release, deletion, purge, prefetch, flush, compaction, eviction, branch or update of settings | `control.rs` | `control_operations`; the operation waits for them |
| Update of holds, and its manifest copy | `metadata/settings.rs` | Four permits per database and kind of token |
| Validation of a large commit | `connection/writes.rs` | The commit's memory |
| Resend check | `ingest/resend.rs` | `resend_check_bytes` |
| Streamed commit | `ingest/commit_stream.rs` | One per database; a new stream ends the previous one |
| Ingest, replay of long pages, flush, compaction, cleanup, usage update, cache fill, follower start | `ingest`, `maintenance`, `metadata`, `engine/followers.rs` | One of each per database |
| Generation copy, shutdown with its final flush or tombstone | `metadata`, `attachment/shutdown.rs` | One per attachment |
| Compaction batch | `maintenance/compaction.rs` | `compactions` |
| Attach or claim, and its takeover and replay | `engine` | `attach_queue_bytes` and `attaches`, which **depends on the memory** |
| Eviction of an attachment | `engine/eviction.rs` | One per attachment, and **`evictions`** |
| Recovery after a failed shutdown | `engine/detach.rs` | **One per database.** Each failed release had added one. |
| Backfill of a follower | `engine/followers.rs` | **No follower starts while eight are pending for the database.** This has no test. |
| Indexing, replay, warming and removal of a follower | `follower` | One of each per follower |
| Follower link | `followers/mod.rs` | One per peer |
| Remote read | `layer/fetch.rs` | **`store_reads`, before the task starts** |
| Load of a layer | `layer/load.rs` | One per layer, and **`pending_loads`** |
| Local copy of a new or small layer | `layer/write_behind.rs`, `layer/fetch.rs` | `new_file_bytes` |
| Copy of a block | `layer/block_file.rs` | Its queue's bytes |
| Read-ahead | `read/scan_window.rs` | `scan_window_bytes` |
| Upload | `write/run_writer.rs` | The job's file buffers, and 64 per job |
| Eviction and unlink of a local file | `layer/mod.rs`, `layer/local_file.rs` | No permit. A file has one unlink, and one search for victims runs at a time. The files are bounded by `attachment_bytes`, which does not include these tasks. |
| Pack write, checkpoint job, download of a log | `commit-log/src/owner`, `recovery/entry_reader.rs` | Fixed counts per log or reader, and `replay_bytes` |
| Seal and search of a log | `recovery/request_cache.rs` | One per log |

The tests are in `task_limits.rs` and `request_memory.rs` of the storage engine. `extreme-inputs --many-databases` checks the sum on a real process.

## The first runs with many databases

Seeds 0 to 11 ran once in a cgroup of 256 MiB and once in one of 2 GiB, against a release build, on a host with a load of about 300. No server was killed, and the peaks were 228 and 1,944 MiB.
Seed 8 failed at both sizes, with 332 and 572 refusals after its flood of new writers. The cause is unknown; the counter also has the requests that the flood has left queued.
The driver was a debug build, and in most seeds it sent fewer than ten probes, so its floods were probably weak too. The runs need repeating with a release build on a quiet host.
