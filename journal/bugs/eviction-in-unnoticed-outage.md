# A database was released in a store outage

- **Found by** the tester of durability, a model.
- **Symptom:** an outage began while a server had only reads. A database then reached `database_idle_timeout`, and served nothing until the outage ended.
- **Cause:** only a pending write of the commit log revealed an outage.
- **Fix:** every eviction, for idleness or for memory, needs a probe of a write, a read and a listing that the store has passed within the last second. The first fix read the victim's manifest, and so missed a store that refuses only writes.
  The second only wrote, and so missed one that refuses only reads, which the tester of the recorded load, a model, found.
- **Rejected:** watching the failures of all requests. A server whose databases are idle may send none.
- **Left open:** an outage that begins in the second before a release, or during it.
- **Cost:** at most one PUT, GET, LIST and DELETE per second while databases are being evicted. Evictions wait for that round trip. The controller's audit deletes a probe that a crash has left.
- **Test:** `nothing_is_evicted_in_an_outage_that_no_write_has_revealed`, `nothing_is_evicted_while_the_store_refuses_one_kind_of_request_that_an_attach_needs`.
