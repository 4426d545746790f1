# A forked Python child deadlocked, and `set_token` raised `MemoryError`

Found by the tester of the clients, a model, and the SQLite tester, a model.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A child hung at its exit. | Dropping a writer or a connection takes a lock that a parent's thread held at the fork. | A child leaks the inherited objects, and their properties raise `RuntimeError`. | `test_forked_child_takes_no_lock_of_an_inherited_writer` |
| `pagestore.sqlite.set_token` always raised. | The pragma returned no text, so its column had no name, which Python takes for a failed allocation. | It returns `ok`. | `test_token_of_an_sqlite_connection_can_be_replaced` |

The `sqlite3` shell now prints that row. There is no other cost.
