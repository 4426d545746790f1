# On MinIO, a cluster continued in an empty bucket

- **Found by** the tester of outside services, a model.
- **Symptom:** after MinIO had run on an empty disk for 10 s, the durable LSN fell from 30 to 1, and the controller refused its catalog.
- **Cause:** MinIO applies `If-Match` to a missing key. The pending CAS thus created the log header, which was the only evidence that the store had its data.
- **Fix:** the bucket checks the cluster marker, which no running node writes, after every failure and pause; see [the next bug](one-endpoint-returns-empty.md).
  After a failure the check comes before the request, so nothing is written into the wrong store.
- **Rejected:** refusing such a store at start-up, because that excludes MinIO.
- **Cost:** as there.
- **Tests:** `empty_or_foreign_store_is_an_outage_for_every_operation`.
