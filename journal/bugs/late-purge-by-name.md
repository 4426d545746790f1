# A delayed purge erased a later database

- **Found by** the controller tester, a model.
- **Symptom:** `db delete NAME --purge` of an unused name timed out. Its request arrived after the name had been created, and erased that database.
- **Cause:** a lookup does not find an unfinished import by name, so after `database_not_found` the client sent the deletion without an id.
- **Fix:** `get_database` has the option `is_catalog_only`, which finds imports. The client always sends the id, now also with an update, and the controller
  refuses a purge without one, which protects 0.2.0 clients too. A message without `mode` or with `recoverable` still needs no id, also where it purges: an
  unfinished import, a grace period of 0, or format level 1.
- **Cost:** a protocol change: a purge by name alone gets `invalid_argument`. An update by name takes one more lookup.
- **Test:** `a_purge_without_an_id_is_neither_sent_nor_accepted`.
