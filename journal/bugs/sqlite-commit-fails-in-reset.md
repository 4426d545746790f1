# A commit that failed in a reset was lost without an error

Found by the tester of the clients, a model.

**Symptom.** Outside a transaction, Python closed a blob, or dropped the cursor of a `RETURNING` statement, while the server was down. Nothing was raised, and nothing was stored.

**Cause.** Those commit in `sqlite3_blob_close` and `sqlite3_reset`, whose results the `sqlite3` module ignores, as better-sqlite3 and rusqlite do for a reset.

**Fix.** The VFS keeps the error of a commit that fails outside `sqlite3_step`, and fails the connection's next transaction with it, once. That has a plain I/O result code, since a retry loop would absorb `SQLITE_BUSY`.
No interface tells a step from a reset. But `sqlite3_expanded_sql` renders a statement as a comment if it runs inside the step of another, so the VFS runs one that expands itself.
`pagestore.sqlite.connect` returns a subclass that raises at the right call: it runs a `RETURNING` statement to its end, and asks `PRAGMA pagestore_check_commit` after a blob or `executemany`.
The clients' second tester, a model, bypassed that with `sqlite3.Cursor(connection)`, cursor factories and `PRAGMA count_changes`. So any write that returns rows now runs to its end,
and `commit`, `close` and the end of `with` ask too. The same tester found that kept rows ignored a later `row_factory`, a closed connection and the thread check; each fetch now applies those.
The Django and SQLAlchemy recipes pass the subclass as `factory`. Without it, fetching only the first of several `RETURNING` rows hid the failure. Django's own one-row inserts did raise.

A tester of the fixes, a model, found three more losses. FTS5 and `auto_vacuum` read pages in a commit, and failed reads were not kept. SQLite's schema check after a parse error consumed the kept error,
which now goes only to a statement that runs. An authorizer that denies functions failed the query for a step. Where a step cannot be told from a reset (under that authorizer, or in a
page access beside another running statement, which may be that of FTS5), the failure of a `RETURNING` statement is kept, and so may be reported twice.

| Rejected | Reason |
|---|---|
| Repeat every failure of a `RETURNING` statement. | Django inserts that way and sees the error, so its retry would fail too. |
| Look for `sqlite3_step` on the stack. | A compiler may inline or split it. |
| Wrap the statement in `BEGIN` and `COMMIT`. | A dropped cursor has no call that can raise. |

**Cost.** A driver that heeds the result of a reset gets the error twice. Python's cursors have one more Python call for each `execute` and fetch (not timed), and keep the rows of a `RETURNING` statement in memory.

**Tests.** `resets::*` of the SQLite tests, `recipes::*_raises_a_failed_commit_*`, and `test_autocommit.py`.

**What remains.** If a driver that ignores a reset runs no further transaction on the connection, no call of SQLite is left whose result it heeds. Standard error has the message.
For a blob in Python, the extension [raises the error itself](python-ignores-failed-commit-of-blob.md).

**Three later gaps**, from the known issues and the leads of a tester, a model:

| Gap | Fix | Test |
|---|---|---|
| `close` ignored the commit of an open blob, and an unfinished `sqlite3.Cursor(connection)` committed only after it. | If `PRAGMA pagestore_is_writing` says so, `close` finds both among the connection's referrers and closes them first. That costs one pragma, and only then a scan of the heap. | `test_close_raises_*`, `test_close_stores_*` |
| A `factory` that is not a class lost all checks. | The class of a `functools.partial`, or of the result, is combined. A plain `sqlite3.Connection` cannot change its class, and is refused. | `test_a_factory_*` |
| A backup did not report the kept error, since it runs outside a step. | The VFS also reports it if `sqlite3_backup_step` is on the stack. | `resets::a_backup_reports_a_commit_that_has_failed_in_a_reset` |
