# Queued reads got no answer while the fetches before them were stalled

- **Found by** a review of changed tests and a tester of the fixes, both models. In a store outage, pipelined reads of 128 pages were answered at about five per 8 s.
- **Cause:** only the queue of an overloaded database had a timeout. A queue of at most 32 reads is never overloaded, and a longer one only if further reads arrive.
- **Fix:** queued reads that cannot start are refused once no fetch of their connection has succeeded for 5 s. The connection's existing timer notices that within another 5 s.
- **Rejected:** a limit on the age of a read, which would refuse a scan that a slow store serves steadily.
- **Cost:** the reads behind fetches that all take over 5 s get `throttled`, and are retried.
- **Tests:** `queued_reads_are_refused_in_bounded_time_during_a_store_outage`, `cached_reads_are_served_while_the_uncached_ones_of_their_database_are_refused`, and for a healthy database
  `queued_reads_are_served_however_long_slow_fetches_make_them_wait`.
