# Legal requests exceeded a server's memory limit

Found by the stress tester and two other testers, all models. Each case allocated memory that nothing had reserved.

| Request | Fix | Test |
|---|---|---|
| 200 listings of 2 million unflushed pages | A listing needs 8 bytes per page instead of 16 or more, and a database with large memory layers runs one at a time. | `request_memory::a_listing_of_unflushed_pages_needs_eight_bytes_for_each` |
| Change feeds that are not read | A query's result above 1 KiB needs a reservation, like a page. | `limits::unread_query_results_stay_within_the_buffer_memory` |
| Reads of a page with 64 MiB of records | A read that fetches over 1 MiB of chunks waits for `large_read_bytes`. | `request_memory::reads_that_replay_megabytes_wait_for_memory` |
| 12,000 connections with an incomplete frame | The free allowances come from a pool, and the memory limit bounds `--max-connections`. | `limits::incomplete_frames_of_many_connections_stay_within_the_memory` |
| The image of a partition with 48 million pages | The pages are listed and written in parts, whose page numbers are at most as large as one file. | `request_memory::an_image_of_very_many_pages_lists_them_in_parts` |

Deriving `--max-connections` from the full allowance would have left a server of 512 MiB about 1,900 connections, fewer than its databases.

**Cost.** One atomic load per turn of a connection, and an atomic addition if it retains more than 4 KiB.

**What remains.** A read is charged the stored size of its chunks, which is less than their decompressed size, and it still holds all of them at once.
`request_memory::reads_that_replay_megabytes_of_compressed_records_wait_for_memory` is an expected failure for the former. Charging each compressed chunk its largest
possible size would make ordinary cold reads wait.
