# A server exited if its cache disk was stalled at its first start

- **Found by** the [independent check](../independent-check-0.4.0.md), a model. It was a known issue.
- **Symptom:** the server exited after 1.5 s.
- **Cause:** the listing of the cache directory took the timeout of a disk call for a permanent error. Only a restart after a fence was repeated.
- **Fix:** the listing waits while the disk is stalled, and logs that. Any other error still ends a first start, since it usually is a wrong option.
- **Rejected:** serving without the listing. The lock of the directory and the evidence about the store are on the same disk.
- **Test:** `the_first_start_outlasts_a_stall_of_the_cache_disk`.
