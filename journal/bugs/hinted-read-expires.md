# A read with a hint expired with the LSN of the hint

- **Found by** the tester of the data path, a model.
- **Symptom:** reads of the latest LSN with a true `not_modified_since` got `lsn_expired`, which no client retries. They had been queued behind an unread socket while the retention passed the hint.
- **Cause:** the server replaced the requested LSN by the durable one when the read arrived, and later checked that substitute against `oldest_lsn`.
- **Fix:** a read keeps its requested LSN. If a substitute has expired, the read selects the durable LSN again, so only the expiry of the requested LSN is an error.
- **Cost:** 8 bytes for each queued read.
- **Test:** `a_queued_read_with_a_hint_does_not_expire_with_the_lsn_of_its_hint`.
