# No client could purge a database without a server

- **Found by** the controller tester and the client tester, each, a model.
- **Symptom:** `db delete --purge` timed out with "is being recovered" if the only server was down or the log was damaged.
- **Cause:** the client began with a lookup, which waits for a live route.
- **Fix:** a purge by id needs no lookup, and names are resolved with `is_catalog_only`. Removing the deletion protection needs no route either.
- **Cost:** an optional field in `get_database`.
- **Test:** `a_purge_needs_no_server`.
