# Python reported the commit of a rolled-back transaction

Found by the tester of the connectors, a model, with a random search.

| Symptom | Cause | Fix |
|---|---|---|
| A repeated `RELEASE` of the outermost savepoint succeeded, and stored nothing. | After that failed commit, SQLite rolls back but stays in the transaction. | The VFS records the rollback. The Node.js recipe ends the empty transaction. |
| `commit` succeeded after a timeout of a plain cursor, beside an unfinished query. | The VFS had interrupted the connection, which also failed the pragma with the rollback state. That counted as "no rollback". | The call raises the interrupt. |

**Cost.** Under an interrupt, a `commit` without a transaction raises too.

**Tests.** `test_a_repeated_release_does_not_report_a_failed_commit_as_stored`, `test_a_commit_raises_if_an_interrupt_hides_the_rollback`, `node_does_not_repeat_the_release_of_a_failed_commit`.
