# A third-party store that answered GETs with status 503 stopped all commits

- **Found by** a tester who reviewed the store checks, a model.
- **Symptom:** no commit was acknowledged until GETs worked again, although PUTs and listings succeeded.
- **Cause:** in the first second the check of the store failed, which discarded the response of a successful conditional PUT. Its retry got status 412, and needed a GET
  to recognize its own object. The change that caused this had also made its test repeat the PUT.
- **Fix:** the check asks whether a [sentinel](one-endpoint-returns-empty.md) exists, by a listing if its GET fails or stalls. It keeps using listings until GETs work again.
  Further failed GETs then invalidate no check, and the commit log relies on a listing of its header for as long as on a read.
- **Failed first:** accepting a listing after 1 s of failed reads. A client had 39 commits in 10 s instead of 731, and a GET that stalled still delayed every request.
  With sentinels alone it had 89, because the retries of other GETs made each write wait for two new checks.
- **Rejected:** keeping the response through every failed check. A write to a wrong store would be acknowledged once the right one has returned.
- **Cost:** when GETs begin to stall, requests wait for 200 ms once.
- **Remains:** a conditional PUT whose response is lost needs a GET, as in release 0.2.0.
- **Tests:** `failing_reads_delay_no_write`, `writes_continue_while_reads_of_the_sentinel_stall`, `writes_continue_while_reads_fail_and_a_range_needs_no_check`,
  `conditional_writes_keep_their_responses_when_reads_begin_to_fail`.
