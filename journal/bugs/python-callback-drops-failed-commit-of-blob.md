# A Python callback dropped the exception of a blob's failed commit

- **Found by** a tester of the fixes, a model, with an authorizer that denies pragmas.
- **Symptom:** `Blob.close` of a plain connection raised nothing. The denial was not the cause: any authorizer, trace callback or progress handler did the same.
- **Cause:** the extension sets an asynchronous exception, which the next Python code gets. It then ran statements of its own during the rollback, so that code was the callback, whose exceptions `sqlite3` discards.
- **Fix:** the exception is set at the release of the write lock, after the last such statement.
- **Test:** `test_a_blob_that_a_plain_connection_closes_without_an_error_is_stored`, with each kind of callback.
