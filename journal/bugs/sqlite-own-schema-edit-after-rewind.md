# A SQLite connection kept its own `writable_schema` edit after a rewind

Found by the protocol tester, a model.

**Symptom.** After a rewind had undone an edit of `sqlite_schema`, the connection that had made it stored wrong defaults, and `NULL` in a `NOT NULL` column.

**Cause.** After its own commit, a connection kept the previous schema hash if the cookie was unchanged. `PRAGMA writable_schema` changes the schema without
the cookie, so the recorded cookie and hash were those of the version that the rewind restored.

**Fix.** The connection records which pages it has hashed, and hashes again after a commit that writes one of them (for the first page: beyond the header).
That also covers the settings of FTS5, and replaces their special case.

**Cost.** Each commit compares the first page, and looks the other schema pages up among those that it has written. A database with an FTS5 table no longer
hashes its schema in every commit. Neither was timed.

**Test.** `versions::a_connection_drops_its_own_schema_edit_that_a_rewind_has_undone`, which fails without the fix.
