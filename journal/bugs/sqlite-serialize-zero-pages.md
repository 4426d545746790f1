# `serialize` returned zeros for pages that could not be read

Found by the tester of the clients, a model.

**Symptom.** With an expired token, or in an outage, Python's `Connection.serialize()` succeeded with a valid header and pages of zeros.

**Cause.** `sqlite3_serialize` ignores the VFS's error, in SQLite 3.40.1 and 3.53.2. The source of 3.55.0 heeds it.

**Fix.** That function first runs `PRAGMA "main".page_count`, whose failure it does heed. If that text takes the `SHARED` lock, the VFS reads every page into a temporary file, and serves the
transaction from there. A wrapper in the Python package would have left out the plain `sqlite3` module and other drivers. Retrying a read without a timeout does not help an expired token.

**Cost.** A temporary copy for each `serialize` before 3.55, up to SQLite's limit of 2 GiB. An application's own pragma with exactly that text pays it too.

**Test.** `test_serialize_fails_if_a_page_cannot_be_read` in the Python package.

**Inside a transaction.** If the connection already has its lock, or takes none because of `immutable=1`, the only call before the reads is the preparation of that pragma, whose text SQLite
does not show yet. Copying for every `PRAGMA page_count` would download a database for a query of its size. By SQLite's source, the statement cannot be expired to have it prepared again with its text.
The VFS therefore walks the stack for the address of `sqlite3_serialize`, which the extension's routine table has. That costs one walk for each `PRAGMA page_count` in a transaction before 3.55, and an immutable
connection keeps its copy until it is closed. A SQLite without unwind tables still returns zeros there. The tests are `test_serialize_in_a_transaction_fails_if_a_page_cannot_be_read` and the two after it.
