# The Node.js recipe refused every statement after `OR ROLLBACK`

- **Found by** the tester of the repairs of SQLite, a model. No release had it.
- **Symptom:** after `BEGIN` and a constraint that rolls back, the usual handler `if (database.inTransaction) ...` sends no `ROLLBACK`, and the connection then refused all statements.
- **Cause:** the recipe took every rollback for one that the program has not noticed.
- **Fix:** outside a transaction function, the rollback of a constraint ends the transaction, as on a local file.
- **Test:** `node_continues_after_a_constraint_has_rolled_a_transaction_back`.
