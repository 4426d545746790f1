# The `sqlite3` shell exited with 0 after an `.import` whose commit had failed

Found by the tester of the clients, a model.

**Symptom.** Above `max_size_bytes`, or after the loss of the write lock, no row was stored and `sqlite3 -bail` succeeded. In the second case later statements seemed to commit, and were rolled back at the exit.

**Cause.** The shell ignores the result of that `COMMIT`, and `SQLITE_BUSY` leaves the transaction open.

**Fix.** In the shell, the failure of a `COMMIT` without a semicolon rolls back, and any failure within a write transaction turns an exit code of 0 into 1 through `on_exit`.
An exit at once was rejected, since it would end an interactive shell.

**What failed.** A second tester, a model, broke the first fix in three ways:

- It also failed the next transaction, to stop a script with `-bail`. A repeated `.import` then lost its first row, and committed each other row separately. That part is removed.
- `.clone` ends with `COMMIT;`, which it did not match.
- A failed read within `.import` rolled back the earlier rows without any `COMMIT`.

A third tester, a model, got exit code 0 after an outage outside a write transaction: in `.dump`, in `.clone` from pagestore, and at the first row of `.import`.
Now every failed read or lock counts, except `SQLITE_BUSY`, which may be retried, and an interrupt.

**What remains.** As with a local file, the shell runs its later commands, and stores the rows after a rollback. An explicit `BEGIN` does not prevent the latter, since the rollback ends it.

**Tests.** In `stock`: `the_shell_fails_if_the_commit_of_an_import_fails`, `the_shell_fails_if_a_read_error_rolls_back_an_import` and `a_failed_commit_fails_a_clone_and_keeps_the_exit_code_of_a_statement`.
`clients/python/tests/test_shell.py` has `test_the_shell_fails_after_a_failed_read_or_lock` and the expected failures.

**Later: the shell exits.** An import stored 10 of 100,011 rows, and the next command removed its input. A shell that is not interactive now exits in the failed callback.
A terminal on standard input is not enough to call it interactive, since a script passes its own on, so the arguments count too. Exiting on every error was rejected:
a program that drives the shell through a pipe handles the errors of its own statements, which are recognized by their semicolon.
