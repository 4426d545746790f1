# A failed rekey returned ok, and the next write corrupted the database

The wrong result was a documented limit. The tester of the connectors, a model, found the corruption.

**Symptom.** SQLCipher's `PRAGMA rekey` timed out or found the database locked, and returned `ok`. After the connection's next `INSERT`, neither key read the database.

**Cause.** `sqlite3_rekey_v2` of SQLCipher 4.12 returns `SQLITE_OK` after any failure, and keeps the new key for writes.

**Fix.** The VFS sees the pragma first. It runs it itself as a nested statement, and returns `ok` only if that has committed. This needs no symbol of SQLCipher.
After a failure, the file refuses every write but another rekey, which rewrites all pages. A direct call of `sqlite3_rekey` is recognized by its exported name on the stack, or as a write without a statement.
Its result cannot be changed, but `PRAGMA pagestore_check_commit` and later writes fail. SQLite3 Multiple Ciphers reports the failure and restores its key, so it is left alone.

**What remains.** If a build exports no `sqlite3_rekey_v2`, and a direct call fails at its first, shared lock, the VFS cannot tell that from the load of a schema.

**Tests.** `test_a_failed_rekey_is_reported_and_no_later_write_mixes_the_keys` fails each operation once. `test_a_rekey_that_does_not_get_the_write_lock_can_be_repeated`.
