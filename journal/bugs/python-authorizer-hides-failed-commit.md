# An authorizer that denied pragmas hid a failed commit in Python

- **Found by** a tester of the fixes, a model.
- **Symptom:** the connection of `pagestore.sqlite.connect` raised nothing for the failed commit of a blob or a plain cursor.
- **Cause:** its checks are pragmas, and it discarded their `SQLITE_AUTH`.
- **Fix:** its `set_authorizer` allows those two pragmas, which access no data, without calling the application's callback.
- **What failed:** another tester, a model, set the authorizer in a `factory` function, before the connection has that method. `sqlite3` cannot return an existing authorizer,
  so `connect` refuses such a connection (`test_the_authorizer_of_a_factory_function_hides_no_failed_commit`).
- **Cost:** one more Python call for each authorized action (not timed).
- **Test:** `test_a_failed_commit_is_reported_if_the_authorizer_denies_pragmas`.
