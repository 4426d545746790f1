# A database was released in a store outage

- **Found by** the tester of durability, a model.
- **Symptom:** an outage began while a server had only reads. A database then reached `database_idle_timeout`, and served nothing until the outage ended.
- **Cause:** only a pending write of the commit log revealed an outage.
- **Fix:** every eviction, for idleness or for memory, needs an answer of the store from the last second. It reads its victim's manifest for that.
- **Rejected:** watching the failures of all requests. A server whose databases are idle may send none.
- **Left open:** a store that answers reads and refuses writes, while no commit is made.
- **Cost:** at most one read per second while databases are being evicted.
- **Test:** `nothing_is_evicted_in_an_outage_that_no_write_has_revealed`.
