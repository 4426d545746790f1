# One of several third-party endpoints came back empty

- **Found by** the log tester, a model.
- **Symptom:** packs and layers went to the empty endpoint, and about half of the databases were `data_corrupt` once it had its data again.
- **Cause:** the log header proved only its own endpoint, and layer uploads had no check at all.
- **Fix:** every operation of the bucket, on every endpoint, needs a recent check that the store has the current *sentinel* of this process. That is an object
  whose key one request of one process has written, and which the process replaces every second. Existence is the whole evidence, so a GET and a listing prove it equally.
  A store that sends the write sequence header checks requests itself and gets no sentinel.
- **Failed first:** each request ran its own check after any failure, to avoid a shared wait. A tester, a model, measured 250 to 370 GETs a second on a
  throttling store, and 9 commits where release 0.2.0 had 1,096. Checks are now shared, hedged and limited in rate, and throttling counts as no restart.
- **Failed second:** the evidence was the cluster marker and one counter, `write-sequence`, which all page servers raised. A server that started on an older copy
  raised the copy's counter until the other nodes accepted it. The evidence was also in the objects' content, so it needed GETs. The fallback to listings needed timers and
  modification times, and [accepted a foreign store](older-copy-accepted-after-outage.md) or [stopped commits](read-outage-stops-commits.md).
- **Rejected:** one object per process that a CAS advances. MinIO creates a missing key despite `If-Match`, and a lost response needs a GET. A counter per writer in one
  object still needs a GET, and a rule for dropping writers.
- **Cost:** by the code, one PUT, LIST and DELETE a second for each node and third-party store, also when idle, and up to 20 checks a second. A start takes three more
  round trips. A request waits for the slower of itself and its check, and for both in turn after a failure. Each ended process leaves an object for one to two weeks.
  A command such as a backup has no sentinel, and so does not notice an exchange for an older copy while it runs.
- **Remains:** an exchange within 100 ms that fails no request, and a copy that lacks only the last 2 s. A node that starts on an older copy
  has [a file of its own](node-starts-on-older-copy.md).
- **Tests:** `each_endpoint_is_checked_on_each_connection_pool`, `older_copy_is_an_outage_although_a_new_node_has_written_to_it`,
  `older_copy_of_one_store_is_an_outage_for_a_node_that_has_not_written`, `sentinel_that_has_reached_a_wrong_store_does_not_become_current`,
  `failure_of_one_kind_of_request_stops_no_other_kind`, `sweep_deletes_only_sentinels_that_are_not_renewed`,
  `damaged_or_unreadable_evidence_stops_no_write`, `failing_requests_do_not_multiply_the_checks`.
