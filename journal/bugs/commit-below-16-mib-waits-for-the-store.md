# A commit just below 16 MiB waited for the store

- **Found by** the tester of durability, a model.
- **Symptom:** with log servers, a commit of 16,754,540 bytes was not acknowledged during a store outage.
- **Cause:** the limit was compared with an estimate that adds 71 bytes for each fragment.
- **Fix:** it is compared with the commit's record bytes.
- **Test:** `commit_of_max_awaited_bytes_does_not_wait_for_the_store`.
