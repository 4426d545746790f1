# Python stored half a transaction after a rollback that its checks did not see

Found by the tester of volumes, a model, who tried to break [the earlier fix](python-continues-rolled-back-transaction.md).

**Symptom.** A program caught a read timeout of a `sqlite3.Cursor(connection)`, or of an `executescript` that had begun the transaction. The debit was rolled back, the credit was stored, and the `with` block succeeded.

**Cause.** The connection inferred a rollback from `in_transaction` before and after its own calls. It sees no call of a plain cursor, and the script had no transaction before.

**Fix.** The VFS sees every such error. `pagestore.sqlite.Connection` makes it refuse all later locks until the application has ended the transaction (`PRAGMA pagestore_rollback_state`), so no cursor can continue.
An error in the first statement of an implicit transaction, or in a script that would have ended its own, loses nothing else, and the connection lifts the refusal at once.

Asking the VFS before each statement was rejected: it costs a pragma for each query, and does not stop a plain cursor.

**Cost.** One pragma at the open, and for each `BEGIN`, `commit`, `rollback` and `with` block (not timed). A program that uses only plain cursors must call `rollback()` after an I/O error.

**Tests.** In `test_rollbacks.py`: `test_no_cursor_stores_the_rest_of_a_transaction`, and the cases `fail_plain_cursor` and `fail_script` of the others.

The same tester found that Multiple Ciphers stored plaintext after `ATTACH ... KEY 'secret' -- KEY ''`. An empty key does not count in a statement that may have a comment.
