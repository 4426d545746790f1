# A retried removal had the wrong result

- **Found by** the tester of the catalog, a model.
- **Symptom:** after one failed attempt, `db delete --purge --id` printed "Deleted permanently" for the former id of a live database. `node remove` failed
  although it had removed the server, if the controller restarted before the response. A repeated `PUT` with an `Idempotency-Key` was `unavailable` forever once
  its database was deleted.
- **Cause:** with `is_retry`, any purged id counted as the caller's own purge. Only the memory of one process knew a removal. That memory also repeated the id
  of the deleted database.
- **Fix:** the transaction that deletes a database or removes a server records the digest of its call, and only that record answers a retry. `is_retry` is gone.
  A retry whose database has been undeleted gets `database_not_found`. A creation with a key is answered from the catalog.
- **Rejected:** sharing the list of the calls with a key, from which a mass deletion would displace them. A new variant of `Change` would need a format level,
  so the record is a `PutCompletedCall` with a reserved id.
- **Cost:** One more change per deletion, and up to 16,384 digests in the catalog. A new client whose purge loses its response in a restart of a 0.4.0
  controller gets `database_not_found`.
- **Test:** `recorded_calls.rs` in `crates/controller/tests/cluster`.
