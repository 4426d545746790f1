# Legal requests exceeded a server's memory limit

Found by the stress tester and two other testers, all models. Each case allocated memory that nothing had reserved.

| Request | Fix | Test |
|---|---|---|
| 200 listings of 2 million unflushed pages | A listing needs 8 bytes per page instead of 16 or more, and a database with large memory layers runs one at a time. | `request_memory::a_listing_of_unflushed_pages_needs_eight_bytes_for_each` |
| Change feeds that are not read | A query's result above 1 KiB needs a reservation, like a page. | `limits::unread_query_results_stay_within_the_buffer_memory` |
| Reads of a page with 64 MiB of records | A read that holds many chunks waits for `large_read_bytes`; see below. | `request_memory::reads_that_replay_megabytes_wait_for_memory` |
| 12,000 connections with an incomplete frame | The free allowances come from a pool, and the memory limit bounds `--max-connections`. | `limits::incomplete_frames_of_many_connections_stay_within_the_memory` |
| The image of a partition with 48 million pages | The pages are listed and written in parts, whose page numbers are at most as large as one file. | `request_memory::an_image_of_very_many_pages_lists_them_in_parts` |

Deriving `--max-connections` from the full allowance would have left a server of 512 MiB about 1,900 connections, fewer than its databases.

**Cost.** One atomic load per turn of a connection, and an atomic addition if it retains more than 4 KiB.

## Compressed records

The first fix charged the stored size of the chunks, above 1 MiB. Compressed chunks, reads just below that size, and chunks from the cache that a replay keeps were not charged.

**Fix.** A search counts the decompressed chunks that it holds, and is charged above eight pages' worth. If the charge is refused, it drops them, waits for twice as
much and starts again. So it never waits while it holds memory, and its charge never grows beyond the resource. Of more than two compressed chunks in one file it first fetches one, whose size
is the estimate for the others.

**Rejected.** Charging each compressed chunk its largest possible size would make ordinary cold reads wait. Doing so only for the further chunks of one file would
charge a chain of 16 KiB chunks forty times its size, at the expense of the cache.

**Cost.** One more round trip for a page with over two chunks and no image in one file, and a lock for a cold read that holds over eight pages' worth.

**Limits.** One read still holds all chunks of its page, which one commit's limit bounds. A chunk that exceeds its estimate is uncharged between its arrival and the next poll of its read.

**Tests.** `request_memory::reads_that_replay_megabytes_of_compressed_records_wait_for_memory`, `many_reads_that_replay_less_than_a_megabyte_wait_for_memory` and
`a_stalled_read_of_megabytes_does_not_delay_an_ordinary_cold_read`.
