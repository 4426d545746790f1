# A node neither started nor exited

- **Symptoms:** no start on MinIO if its connection closed 5 ms after status 412, or on a store that failed some deletes.
- **Causes:** the read that resolves a conflict used the closed connection, and the retry repeated the PUT, which closed the next one. A bulk delete repeated all its keys after one had failed.
  Every transient error of the start-up check counted as an outage, for whose end a node waits.
- **Fixes:** a retry repeats only what has failed: the read, or the remaining keys. After a failed check, the node sends three plain writes and reads without retries. If they succeed, there is no
  outage, and the third such failure ends the process with its cause.
- **Rejected:** a time limit for the whole start, since nodes must outwait a store that boots after them. A hidden retry in the HTTP transport, since a failed connection is the sign of a restarted store.
- **Later steps:** a rejected write of the commit log or the process marker ends a first start too. A server that restarts itself repeats it, since its configuration has worked.
- **Transient errors in a later step** still counted as an outage. One watchdog covers all steps of all three roles: after any operation has used up its retries, it sends the same plain requests, and the third
  failure beside a working store ends the start with that error. A check in each retry loop was rejected, since there are six. After a failed operation, it costs seven requests per second for up to 30 s.
  Its first version checked only once after each failure, so three short outages ended a node that waited for its confirmation, as a tester of the fix, a model, found. The checks are continuous, and any failed one
  restarts the count. The tests are in `failing_starts.rs` and `persistent_failures.rs`.
- **Tests:** `failed_read_after_a_conflict_is_repeated_without_the_write`, `bulk_delete_repeats_only_the_keys_that_failed`, `probe_tells_a_failing_kind_of_request_from_an_outage`.
- **Also too eager:** three failures could take under 20 s, which `servers_that_restart_during_a_fault_of_the_log_storage_outlast_it` showed. They must span a minute.
