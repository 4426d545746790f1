# Calls timed out although they made progress

Found by the tester of the clients, a model.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A rewind restarted every 70 s. | Equal pages gave no part, and the server dropped the idle stream. | It sends an empty part every 10 s. | `progress::a_rewind_can_compare_equal_pages_for_over_a_minute` |
| A drain failed after 120 s. | The time since the first `unavailable` was never reset. | It is after an attempt of 50 s. | `administration::operation_continues_while_the_controller_works_on_it` |
| A long wait failed at the second move. | The same. | It is after an attempt of 1 s on a new connection. | `progress::a_long_wait_continues_through_several_moves` |
| A slow Python function was called again. | 2 MiB were collected before the first part. | Records are sent after 1 s. | `test_slow_stream_sends_its_records_without_filling_a_batch` |
| An import or export failed under a rate limit. | Each timeout included the command's own queue. | They fail only if nothing has succeeded within it. | `progress::an_import_and_a_copy_slow_down_to_the_rate_limits` |

A reset after every slow attempt would make a flush wait for an hour in a store outage. A reset only after a hint missed the refusal of a server that is shutting down, which has none.

**Cost.** A move or a drain that is stuck now ends at `operation_timeout`, as documented, and not after 2 minutes.

**Later.** A tester of the fixes, a model, found that a rewind timed out below about 68 reads/s, because each of its 16 reads waited behind the others. It now shares the rule
of the transfers, in `read_pages_in_scan`, and sends an empty part every 10 s also while it waits for a read. The test is `a_rewind_slows_down_to_a_low_read_limit`.
