# One unanswered credential fetch stopped commits for 30 s

- **Found by** a tester of the 0.3.0 fixes, a model.
- **Symptom:** the store refused expired credentials, and their service left the fetches of one second unanswered. A commit took 30 s.
- **Cause:** [only one fetch ran at a time](slow-credential-service.md), and it had the library's timeout of 30 s.
- **Fix:** a refusal starts another fetch, at most every 2 s, and the earlier ones continue. Requests wait only for the first second of overlapping fetches. While a process has no
  credentials at all, the retries of its requests do the same.
- **Cost:** up to one fetch per 2 s while the store refuses requests and the service is silent.
- **Test:** `unanswered_fetch_does_not_block_the_next_one`.
