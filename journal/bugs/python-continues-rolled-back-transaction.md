# Django and SQLAlchemy continued a transaction that was rolled back

Found by the tester of the clients, a model.

**Symptom.** After a caught read timeout, an `atomic` block or a session stored only its later statements, and succeeded. After a fenced commit, SQLAlchemy's pool kept the open transaction, so later sessions read its rows and an old snapshot.
A third `commit()` succeeded without storing anything.

**Cause.** An I/O error rolls the transaction back, and neither the `sqlite3` module nor the frameworks look. `SQLITE_BUSY` from `COMMIT` leaves it open, and SQLAlchemy sends no rollback after a failed commit.

**Fix.** `pagestore.sqlite.Connection` remembers an error that has ended its transaction, and refuses statements and `commit` until the application ends it. Its `commit` rolls a fenced transaction back. After a failed commit only `commit` is refused, or the pool's connection would be unusable.

better-sqlite3's `transaction()` had the same gap, which its recipe closes. The VFS cannot: it sees no `ROLLBACK` of a transaction that has ended, and could not tell the rest of that transaction from later statements.

`SQLITE_BUSY_SNAPSHOT` from the VFS would make SQLite roll back for every driver. It was rejected, because a plain `sqlite3` loop that repeats `commit()` after "database is locked" would then succeed without storing; it now gets `SQLITE_IOERR_LOCK`.

**Two faults of the first fix,** from its tester, a model. `executescript` commits first, so a plain SQL error in it looked like a rollback, and the refusal told the program to repeat a stored transaction.
That commit is a call of its own, and the message makes no claim about the outcome. A blob whose read had failed rolled back unnoticed in its finalizer, so that error closes it.

**Cost.** One more Python call for each statement and fetch (not timed). A program that repeats an implicit transaction after an I/O error must call `rollback` first.

**Tests.** `test_rollbacks.py`, `recipes::node_stores_nothing_of_a_transaction_that_catches_a_read_error`.
