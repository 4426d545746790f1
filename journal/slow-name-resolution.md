# With name lookups of 5 s, no node connected to the store

- **Found by** the tester of outside services, a model.
- **Symptom:** after a restart of the object server, it received no request for 45 s.
- **Cause:** the lookup was inside the timeout of the request or connection, and its result was dropped with it.
- **Fix:** a lookup runs on its own thread, is shared, and outlives its callers. After 250 ms they use the previous addresses. This covers connections between
  nodes and from clients too.
- **Cost:** while lookups are slow, a changed address is used one lookup later.
- **Tests:** `result_of_an_abandoned_lookup_is_used_until_the_next_one_ends`.
