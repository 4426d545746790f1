# Each commit of `pagestore.sqlite.Connection` leaked memory

- **Found by** the tester of the clients, a model.
- **Symptom:** with one long-lived cursor, 30,000 transactions added 90,007 objects and 8.2 MB.
- **Cause:** the checks created `sqlite3.Cursor(connection)`. CPython keeps a weak reference to each cursor, and prunes that list only in `Connection.cursor`.
- **Fix:** they call that method. The same run then added no object.
- **Test:** `test_the_checks_of_a_commit_keep_no_memory`.
- **Also fixed by that:** on Python 3.13, the `close` of a connection whose `__init__` had not run crashed in such a cursor (`test_the_close_of_an_uninitialized_connection_raises`).
