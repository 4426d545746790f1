# With `autocommit=False`, one timeout ended all transactions of a Python connection

- **Found by** a tester of the SQLite fixes, a model.
- **Symptom:** each later block raised "cannot rollback", and stored its statements one by one.
- **Cause:** in that mode the module runs `ROLLBACK` and then `BEGIN`. SQLite had rolled back already, so the first failed and the second never ran.
- **Fix:** the connection begins a transaction before the module's rollback, and before it admits statements again.
- **Test:** `test_a_connection_without_autocommit_has_a_transaction_after_a_rollback`, which needs Python 3.12. `scripts/test-python` runs it with one from `PATH` or pyenv.
