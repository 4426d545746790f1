# A resumed former leader moved a database

- **Found by** the controller tester, a model.
- **Symptom:** the manifest named another server than the route. A branch was retried without end, and a drained server kept taking commits.
- **Cause:** a running attempt did not check the lease. Only a lookup by id queued a route check, and clients follow redirects without one. A drain trusted the
  catalog alone.
- **Fix:** a release or an attach waits for the lease. A request can still be delayed after that, so a refusal that names an owner, and a heartbeat that lists a
  database routed elsewhere, queue a route check. A drain reads the manifests of the databases in the heartbeat before it returns. Requesting a recovery in
  every route check, if the server is down, was tried and removed: it moved idle databases during the restart of a cluster.
- **Cost:** a drain of more than 96 databases waits for the next load report, up to about a second. A moved database costs a few more manifest reads while the
  heartbeat still lists it. A late request after the last heartbeat is repaired only after the drain has returned.
- **Test:** `a_controller_without_the_lease_releases_no_database`, `a_branch_and_a_rename_find_an_owner_that_the_route_does_not_name`,
  `a_drained_server_keeps_no_database_that_the_catalog_routes_elsewhere`.
