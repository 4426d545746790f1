# An open Python `Database` failed after a rename, or a drain without a controller

Found by the tester of the clients, a model.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Methods of `Client` raised `DatabaseNotFoundError` after a rename. | They sent the old name with the id. | They send only the id. | `test_open_database_stays_valid_after_a_rename` |
| Commits worked, and reads of the same object timed out. | Reads have a route of their own, which had missed the move. | After a failure without a hint, a reopened handle tries the server that the other has found. | `routing::reopened_handle_finds_the_owner_that_the_other_has_found` |

Neither has a cost while a route is healthy.
