# The Node.js recipe stored half of a transaction with `BEGIN` and `COMMIT` statements

- **Found by** the tester of the connectors, a model.
- **Symptom:** after a read timeout that the program caught, the next statement committed alone.
- **Cause:** the recipe tracked only `transaction()`.
- **Fix:** it remembers whether the program has an open transaction, and refuses statements while SQLite has none. Only the program's own `BEGIN`, `COMMIT` or `ROLLBACK` ends that.
- **What failed:** `PRAGMA pagestore_rollback_state`, reset at each `BEGIN`. A tester, a model, showed that a nested `transaction()` reset it too (`node_stores_nothing_of_transaction_functions_between_begin_and_commit`).
- **Test:** `node_stores_nothing_between_begin_and_commit_after_a_read_error`.
