# better-sqlite3 returned the row of a statement whose commit had failed

Found by the tester of the clients, a model.

**Symptom.** With the documented recipe, `get()` of an `INSERT ... RETURNING` returned its row during an outage. The row was not stored.

**Cause.** Such a statement commits in `sqlite3_reset`, whose result that method ignores. The VFS returns the right code, and is not called before the row exists.

**Fix.** The recipe replaces `get` by one that runs a writing statement through `all`, which checks the result. A tester of the fixes, a model, showed the same for an `iterate` that ends early, so it replaces that too. The changelog has the upgrade step. Nothing in the extension can do it for a program that omits those lines.

**Test.** `recipes::node_returns_no_row_of_a_statement_whose_commit_fails`.

**Python's `sqlite3`** ignores the result in `Blob.close`, and for a cursor that is dropped before its last row. Refusing such writes outside a transaction would break the
programs that do check it. Later fixes raise the failure [of a blob](python-ignores-failed-commit-of-blob.md) and [of a cursor](python-ignores-failed-commit-of-cursor.md).
