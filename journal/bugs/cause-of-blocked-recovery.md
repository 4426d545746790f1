# A database that waited for its log did not name the cause

- **Found by** the log tester, a model.
- **Symptom:** lookups said only "is being recovered" while a log server was missing. With two lost members, clients got "connection refused" from the dead
  owner forever.
- **Cause:** the lookup omitted the error of the move. After a seal failed with `data_corrupt`, the route was published to a server that knew nothing of the
  damage.
- **Fix:** the lookup appends the last error. After such a seal the controller sends the attach anyway, so the destination finds the damage and reports it.
- **Cost:** none.
- **Test:** `a_log_that_cannot_be_sealed_blocks_only_its_own_databases`, `the_new_server_reports_the_damage_that_prevents_a_seal`.
