# An interrupted renewal made an older copy satisfy the sentinel file

- **Found by** the tester of the operator's tools, a model.
- **Symptom:** a server was killed during a sentinel PUT, which a gateway then delivered to an older copy. The server started on that copy, and the durable LSN fell from 7 to 1.
- **Cause:** every number above the file's `last_written_number` counted as a proof, but the file is written before each renewal.
- **Fix:** the next number is no proof. A node with a data directory keeps its previous sentinel, so the original has either the recorded one or a number that counts.
- **Rejected:** requiring that no lower key is listed, because a copy from before the start of the process has none.
- **Cost:** one more small object per node and store.
- **Remains:** the same fault while the node's disk fails or stalls for more than a second, so that the file lacks two renewals.
- **Test:** `interrupted_renewal_satisfies_the_sentinel_file_only_in_the_original_store`.
