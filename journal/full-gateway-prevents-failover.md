# A server that alone got status 507 was never failed over

- **Found by** a tester who reviewed the store monitoring, a model.
- **Symptom:** every PUT of one server got status 507. It stayed active, and its databases had no commit for 40 s.
- **Cause:** a server reported no stall at all while any store reported a full disk.
- **Fix:** such a server runs its small write probes, and reports their stall. The controller fails it over only if the same probes succeed on another server.
- **Cost:** up to 2.5 small PUTs a second per probe and store, while a store reports a full disk.
- **Remains:** a gateway of one server that refuses large writes with status 507 and accepts the probes.
- **Test:** `full_store_is_a_stall_only_if_the_probes_fail`.
