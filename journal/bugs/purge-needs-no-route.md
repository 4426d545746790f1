# No client could purge a database without a server

- **Found by** the controller tester and the client tester, each, a model.
- **Symptom:** `db delete --purge` timed out with "is being recovered" if the only server was down or the log was damaged.
- **Cause:** the client began with a lookup, which waits for a live route.
- **Fix:** a purge by id needs no lookup, and names are resolved with `is_catalog_only`. Removing the deletion protection needs no route either.
- **Follow-up:** the tester of the fixes, a model, found that a purge still waited after a crash of all servers, since none is then declared down. A purge now has its
  owner declared down once that has refused connections for 5 s (`a_purge_fences_its_owner_if_every_server_has_exited`).
- **Cost:** an optional field in `get_database`.
- **Test:** `a_purge_needs_no_server`.
