# The object server leaked the files of a batch that failed in part

- **Found by** the tester of the operator's tools, a model, before any release had the batches.
- **Symptom:** with 40 free tasks, 600 PUTs left up to 7,627 files instead of 900, and a few PUTs lost their connection.
- **Cause:** a batch started a thread for each of 64 files. After any failure, the files that had been created were neither pooled nor removed, and the batch was repeated.
- **Fix:** the pool gets every created file, also after an error. At most 16 threads share a batch, and the calling one finishes it if no other can start.
- **Test:** `a_batch_that_fails_in_part_leaks_no_file`.
