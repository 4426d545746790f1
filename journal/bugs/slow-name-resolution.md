# With name lookups of 5 s, no node connected to the store

- **Found by** the tester of outside services, a model.
- **Symptom:** after a restart of the object server, it received no request for 45 s.
- **Cause:** the lookup was inside the timeout of the request or connection, and its result was dropped with it.
- **Fix:** a lookup runs on its own thread, is shared, and outlives its callers. After 250 ms they use the previous addresses. This covers connections between
  nodes and from clients too.
- **Cost:** while lookups are slow, a changed address is used one lookup later.
- **Tests:** `result_of_an_abandoned_lookup_is_used_until_the_next_one_ends`.

## New clients

- **Found by** a tester who reviewed the fixes, a model.
- **Symptom:** every command and every new Python client failed after 2 s with "no handshake within 2s".
- **Cause:** `Client::connect` tries each controller once, so the first lookup of a process had no later caller.
- **Fix:** it starts all lookups, and tries the controllers when the first one ends. If none answers, it tries again when further lookups have ended, up to
  `request_timeout`. Waiting for all of them would let one unresolvable name stop a client that has a working controller.
- **Cost:** one more lookup per controller and `connect`. Unreachable controllers with host names can be tried more than once.
- **Test:** `connect_waits_for_slow_lookups_until_one_controller_answers`.
