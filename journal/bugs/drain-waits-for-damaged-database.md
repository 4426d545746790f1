# A drain waited silently for a damaged database

- **Found by** a model, as a suspicion that a test then confirmed.
- **Symptom:** with a damaged manifest, `node drain` moved the other databases and then waited until its timeout. Only the cluster's list of operations had the cause.
- **Cause:** moves and deletions report the damage that blocks their operation, but a drain only counted the server's databases.
- **Fix:** once every remaining database keeps failing with `data_corrupt`, the call returns that error. It waits for a new failure first, so a call directly after the repair succeeds. The drain itself stays in effect.
- **Rejected:** failing at the first damaged database, after which an operator might stop a server whose healthy databases are still moving.
- **Tests:** `a_drain_names_a_damaged_manifest_and_succeeds_directly_after_its_repair`. `damaged_databases_do_not_stop_the_drain_of_the_others` had asserted the timeout, and now asserts the error.
  The simulation's profile `damage` accepts that error from a drain if it names the drained server, a database, and a damaged object on which that database depends.
  It does not check where that database is, which can change before the reply arrives.
