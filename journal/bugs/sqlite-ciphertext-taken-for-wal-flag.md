# One commit in 128 left an encrypted database unopenable

Found by the tester of the connectors, a model.

**Symptom.** With a plaintext header of 16 bytes, every new connection got `SQLITE_NOTADB` after some commit. The stored bytes were intact.

**Cause.** The VFS clears the WAL flag in bytes 18 and 19 of any page that starts with the magic string. There they were ciphertext, so the HMAC failed.

**Fix.** Those bytes are decoded only beside a valid page size and the three constant payload fractions, which ciphertext has with a probability of 2^-37. Affected databases open again.
Testing for an opaque file instead would have kept the flag of an imported WAL database with a plaintext header of 32 bytes.

**Test.** `test_ciphertext_is_not_taken_for_the_wal_flag`.
