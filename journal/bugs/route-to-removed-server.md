# A move stored a route to a removed server

- **Found by** the tester of the leads, a model.
- **Symptom:** every listing panicked, also after a restart.
- **Cause:** a cancelled move routes to the current owner. If that is neither source nor destination, it can be removed before the route is stored.
- **Fix:** the transaction checks that the server is registered, and otherwise leaves the move to its next attempt. A route that 0.2.0 has stored no longer
  causes a panic, and a requested move replaces it; no test covers that.
- **Cost:** none.
- **Test:** `a_cancelled_move_stores_no_route_to_a_removed_server`.
