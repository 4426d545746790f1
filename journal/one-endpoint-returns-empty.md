# One of several third-party endpoints came back empty

- **Found by** the log tester, a model.
- **Symptom:** packs and layers went to the empty endpoint, and about half of the databases were `data_corrupt` once it had its data again.
- **Cause:** the log header proved only its own endpoint, and layer uploads had no check at all.
- **Fix:** every operation of the bucket, on every endpoint, needs a recent read of that store's marker. The same check reads the new object `write-sequence`,
  which page servers raise once a second, so an older copy is an outage too. A store that sends the write sequence header checks requests itself and gets no
  such reads.
- **Failed first:** each request ran its own check after any failure, to avoid a shared wait. A tester, a model, measured 250 to 370 GETs a second on a
  throttling store, and 9 commits where release 0.2.0 had 1,096. Checks are now shared, hedged and limited in rate, and throttling counts as no restart.
  The sequence was also a bare decimal, so one inverted bit in a download stopped a node for good, as did one unreadable object. It now has a checksum.
- **Rejected:** a counter in the marker itself, because on MinIO its CAS would create the marker in an empty bucket.
- **Cost:** by the code, up to 40 GETs a second per process and third-party store, and one PUT a second per store. A request waits for the slower of itself and
  its check, and for both in turn after a failure. It was not timed.
- **Remains:** an exchange within 100 ms that fails no request, a copy that lacks only the last 2 s, and a copy whose sequence a newly started page server
  raises far enough.
- **Tests:** `each_endpoint_is_checked_on_each_connection_pool`, `older_copy_of_one_store_is_an_outage_for_a_node_that_has_not_written`,
  `writes_continue_while_reads_fail_and_a_range_needs_no_check`,
  `damaged_or_unreadable_evidence_stops_no_write`, `failing_requests_do_not_multiply_the_checks`.
