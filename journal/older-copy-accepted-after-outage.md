# After an outage, one failed GET made a node accept an older copy of the store

- **Found by** a tester who reviewed the store checks, a model.
- **Symptom:** a third-party store returned from an outage of 2 s as an older copy, and throttled its first GETs. 125 to 244 commits were acknowledged on the copy and lost.
- **Cause:** a listing replaced a read after 1 s of failed reads, and the outage counted towards that second. The listing also said nothing about the write sequence.
- **Fix:** only consecutive checks count in which the read fails and the listing succeeds. The listing must have a `write-sequence` that is not older than the last one read.
- **Rejected:** comparing ETags, because they have no order, and another node may have raised the sequence.
- **Cost:** one listing per failed check. While all reads fail, each failed listing delays requests by another second.
- **Remains:** a store whose GETs fail for more than 1 s while listings succeed is accepted if it belongs to another cluster, or is a copy with new modification times.
  `foreign_store_is_an_outage_although_all_its_reads_fail` is an expected failure.
- **Tests:** `outage_does_not_count_as_failed_reads`, `older_copy_is_an_outage_although_all_its_reads_fail`.
