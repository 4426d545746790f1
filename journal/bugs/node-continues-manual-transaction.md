# The Node.js recipe stored half of a transaction with `BEGIN` and `COMMIT` statements

- **Found by** the tester of the connectors, a model.
- **Symptom:** after a read timeout that the program caught, the next statement committed alone.
- **Cause:** the recipe tracked only `transaction()`.
- **Fix:** it also uses `PRAGMA pagestore_rollback_state`, so the extension refuses each lock until the program begins or ends a transaction.
- **Cost:** two pragmas for each transaction, without a request. Not timed.
- **Test:** `node_stores_nothing_between_begin_and_commit_after_a_read_error`.
