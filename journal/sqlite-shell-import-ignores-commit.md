# The `sqlite3` shell exited with 0 after an `.import` whose commit had failed

Found by the tester of the clients, a model.

**Symptom.** Above `max_size_bytes`, or after the loss of the write lock, no row was stored and `sqlite3 -bail` succeeded. In the second case later statements seemed to commit, and were rolled back at the exit.

**Cause.** The shell ignores the result of that `COMMIT`, and `SQLITE_BUSY` leaves the transaction open.

**Fix.** In the shell, the failure of a `COMMIT` without a semicolon rolls back, fails the next transaction, and makes the exit code 1 through `atexit`. An exit at once was rejected, since it would end an interactive shell.

**Cost.** A failed `COMMIT` that is a command-line argument without a semicolon also exits with 1, instead of its result code.

**Test.** `stock::the_shell_fails_if_the_commit_of_an_import_fails`.
