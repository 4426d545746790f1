# `serialize` returned zeros for pages that could not be read

Found by the tester of the clients, a model.

**Symptom.** With an expired token, or in an outage, Python's `Connection.serialize()` succeeded with a valid header and pages of zeros.

**Cause.** `sqlite3_serialize` ignores the VFS's error, in SQLite 3.40.1 and 3.53.2. The source of 3.55.0 heeds it.

**Fix.** That function first runs `PRAGMA "main".page_count`, whose failure it does heed. If that text takes the `SHARED` lock, the VFS reads every page into a temporary file, and serves the
transaction from there. A wrapper in the Python package would have left out the plain `sqlite3` module and other drivers. Retrying a read without a timeout does not help an expired token.

**Cost.** A temporary copy for each `serialize` before 3.55, up to SQLite's limit of 2 GiB. An application's own pragma with exactly that text pays it too.

**Test.** `test_serialize_fails_if_a_page_cannot_be_read` in the Python package.

**Open.** If the connection already has its lock, or takes none because of `immutable=1`, the VFS gets no call before the reads, apart from a pragma that it cannot tell from `PRAGMA page_count`.
