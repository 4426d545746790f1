# SQLCipher failed a VACUUM by chance, and with it a test

Found by a run of `test_sqlcipher_gives_the_results_of_a_local_file`.

**Symptom.** With pages of 1,024 bytes, the test failed once with "database disk image is malformed".

**Cause.** It is in SQLCipher 4.12. A rollback copies each page from the journal into the cache, lets the B-tree parse it, and only then decrypts it. If the ciphertext of the first page happens to be a valid page header,
the cache keeps that header. With pages of 64 KiB, that takes about one rollback in 400: on a local file, `SELECT count(*) FROM sqlite_schema` then failed or returned thousands.

The same loop through the extension failed in none of 8,946 rollbacks, since the VFS discards SQLite's cache after a rollback that has written pages. By the source, `ROLLBACK TO` can still have it.

**Fix.** The test seeds OpenSSL's generator, so each run has the same ciphertext, and it tolerates no error. Before the cause was known, it had repeated one failed `VACUUM` per run.
