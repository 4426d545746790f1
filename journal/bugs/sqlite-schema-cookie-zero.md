# A SQLite connection took a schema with the cookie 0 for an empty database

Found by a model that followed three leads of the protocol tester, also a model.

**Symptom.** A connection had read an empty or absent database. Another created a table and ran `PRAGMA schema_version = 0`. The first one's `CREATE TABLE IF NOT EXISTS` then
added the table again, and every new connection got "malformed database schema".

**Cause.** SQLite assumes the cookie 0 for a file without pages. The VFS compared a version only with an earlier one that had a header.

**Fix.** After an empty version, a visible cookie of 0 is stepped if the schema table has a row. It costs no request.

**Tests.** In `versions`: `a_connection_that_has_read_an_empty_database_sees_a_schema_with_cookie_zero`, which fails without the fix, and `a_first_commit_without_a_table_keeps_cookie_zero_visible`.

| Other lead | Result |
|---|---|
| The cookie or its offset wraps around. | Not reproduced: SQLite and the VFS both count modulo 2^32. `an_idle_connection_sees_each_schema_while_its_visible_cookie_wraps_around` passed unchanged. |
| A `writable_schema` edit is rolled back. | A connection that has reloaded its schema with `writable_schema=RESET` keeps the edit, but so it does on a local file (3.40.1). If the transaction sets `schema_version`, the rollback drops it. |
