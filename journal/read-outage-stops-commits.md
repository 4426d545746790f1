# A third-party store that answered GETs with status 503 stopped all commits

- **Found by** a tester who reviewed the store checks, a model.
- **Symptom:** no commit was acknowledged until GETs worked again, although PUTs and listings succeeded.
- **Cause:** in the first second the check of the store failed, which discarded the response of a successful conditional PUT. Its retry got status 412, and needed a GET
  to recognize its own object. The change that caused this had also made its test repeat the PUT.
- **Fix:** a check whose read fails while its listing succeeds counts as a busy store, so the request keeps its response and waits for the next check. The test sends one PUT again.
- **Rejected:** keeping the response through every failed check. A write to a wrong store would be acknowledged once the right one has returned.
- **Cost:** requests wait for 1 s when GETs begin to fail, and then for new checks each. In one run of a debug build, a client had 39 commits in 10 s, and 731 without the fault.
- **Remains:** a conditional PUT whose response is lost, or whose check fails in both the read and the listing, still needs a GET. GETs of `write-sequence` that hang instead of failing delay every request;
  `writes_continue_while_reads_of_the_sequence_stall` is an expected failure.
- **Tests:** `writes_continue_while_reads_fail_and_a_range_needs_no_check`, `conditional_writes_keep_their_responses_when_reads_begin_to_fail`.
