# An authorizer that denied pragmas hid a failed commit in Python

- **Found by** a tester of the fixes, a model.
- **Symptom:** the connection of `pagestore.sqlite.connect` raised nothing for the failed commit of a blob or a plain cursor.
- **Cause:** its checks are pragmas, and it discarded their `SQLITE_AUTH`.
- **Fix:** its `set_authorizer` allows those two pragmas, which access no data, without calling the application's callback.
- **Cost:** one more Python call for each authorized action (not timed).
- **Test:** `test_a_failed_commit_is_reported_if_the_authorizer_denies_pragmas`.
