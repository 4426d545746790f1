# From Python 3.12 on, `executemany` did not raise the failed commit of `RETURNING`

- **Found by** the first run of the package's tests with Python 3.13.
- **Symptom:** in autocommit mode, `executemany` with one set of parameters returned normally. Only the connection's next commit or `close` raised.
- **Cause:** these versions leave the statement at its first row, where 3.11 resets it.
- **Fix:** `executemany` runs such a statement to its end, as `execute` does.
- **Test:** `test_a_statement_with_unfetched_rows_raises_if_its_commit_fails`, which `scripts/test-python` now also runs with a newer Python.
