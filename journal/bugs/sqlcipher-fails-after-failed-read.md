# A SQLCipher connection fails after one failed read (not fixed)

Found by the tester of the connectors, a model.

**Symptom.** After one read timeout, each statement gets `SQLITE_NOMEM` or `SQLITE_ERROR`. Nothing is lost, and a new connection works.

**Cause.** SQLCipher decrypts the buffer of a failed read too, and keeps the failure of its HMAC for the life of the connection. A local file does the same: after one `EIO` that `strace` injected,
the query failed as "malformed", and the next three with `SQLITE_NOMEM`.

| Tried | Result |
|---|---|
| Run `PRAGMA key` again. | It has no effect once the key has been used. |
| Fill the buffer with a valid page (by the source). | The HMAC covers the page number and needs the key. Zeros pass only with auto-vacuum, and an earlier version of an uncached page is not at hand. |
| Turn the HMAC off for that read (by the source). | That pragma changes the page layout, in the middle of a read. |
| Never fail a read. | `timeout_ms` would not hold. |

**Test.** `test_a_connection_reads_again_after_a_failed_read` is expected to fail.
