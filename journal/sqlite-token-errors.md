# The result code of a refused token

An expired or revoked token reached SQLite programs as "disk I/O error". A VFS returns only a code, and SQLite takes the message from its primary code.

| Option | Result |
|---|---|
| `SQLITE_IOERR_AUTH` | The message stays "disk I/O error". |
| `SQLITE_AUTH` | Python raises `DatabaseError` for it, so an `except OperationalError` would stop working. |
| `SQLITE_PERM` from every method | After a failed page read with another code than `IOERR`, SQLite keeps the transaction, and a statement without a statement journal stays half applied. |
| **`SQLITE_PERM` from `xLock` only** | Chosen. A lock precedes its statement's changes, and is where nearly every refusal shows. Python still raises `OperationalError`. |

A program that compares the extended code needs a change, which the changelog names.

"automatic extension loading failed" is SQLite's prefix to the only message that an extension can attach to a failed open. Failing in `xOpen` would lose the cause, so the prefix stays, and the Python package removes it.

## Deletions from FTS5 above the size limit

Such a deletion writes a new index segment before it frees anything, so its commit raises the page count. The server cannot tell that from an insertion, and any allowance above the limit would be used up by insertions.
It stays a known issue. A local file with `max_page_count` has the same constraint.
