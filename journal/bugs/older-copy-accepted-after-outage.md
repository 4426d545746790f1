# After an outage, one failed GET made a node accept an older copy of the store

- **Found by** a tester who reviewed the store checks, a model.
- **Symptom:** a third-party store returned from an outage of 2 s as an older copy, and throttled its first GETs. 125 to 244 commits were acknowledged on the copy and lost.
- **Cause:** a listing replaced a read after 1 s of failed reads, and the outage counted towards that second. The listing also said nothing about the write sequence.
- **Fix:** the evidence is the existence of a [sentinel](one-endpoint-returns-empty.md), which a listing shows as well as a GET. No timer remains.
- **Failed first:** counting only checks in which the listing succeeded, and comparing modification times. That still accepted another cluster's store, and a copy with new times.
- **Cost:** listings instead of GETs while those fail.
- **Tests:** `outage_does_not_count_as_failed_reads`, `older_copy_is_an_outage_although_all_its_reads_fail`, `foreign_store_is_an_outage_although_all_its_reads_fail`.
