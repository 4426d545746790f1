# A server that alone got status 507 was never failed over

- **Found by** a tester who reviewed the store monitoring, a model.
- **Symptom:** every PUT of one server got status 507. It stayed active, and its databases had no commit for 40 s.
- **Cause:** a server reported no stall at all while any store reported a full disk.
- **Fix:** such a server runs its small write probes, and reports their stall. The controller fails it over only if the same probes succeed on another server.
  That missed a gateway that refuses only large writes. The server therefore also reports the size of its log's largest refused write, and the controller passes it on.
  The other servers store and delete probes of that size. The stall of the log counts for as long as one of them succeeds without interruption.
- **Rejected:** large probes at all times, which would load a slow link.
- **Cost:** up to 2.5 small PUTs a second per probe and store, while a store reports a full disk. Each other server sends up to two large PUTs a second until the failover, or one
  every 5 s if the store is full for it too. Heartbeats and their replies have one more optional field.
- **Remains:** refused writes above 16 MiB, which only a very large checkpoint has, are not probed. Servers and controllers of release 0.2.0 take no part.
- **Only layers refused:** a server's health covered only its log. While the store rejects an object of a database, the server now sends a probe of that size under a key of no database. If that is refused too, it reports the size,
  and a stall for as long as another server stores it. A refusal of one database's keys therefore fails no server over. Its next process would have got the databases back within 2 s, so the controller has it
  repeat the probe, and withholds them until that succeeds. This costs one probe per 2 s during a refusal.
- **Only `databases/` refused:** the probes succeeded, because they were outside that prefix. They are now under `databases/probes/`, which costs one more LIST at each start. A refused probe must not count as
  a refused layer, or the probes never end. The test is `server_whose_gateway_refuses_only_the_keys_of_databases_is_failed_over`.
- **Not fixed,** each with an expected failure. Neither fix was tried, because a wrong failover pauses all databases of a healthy server.
  - A size limit above 16 MiB. Every healthy server would generate and hash the larger probes in the task that also measures its latency.
  - Layers that time out. So do those of a server whose own transfers fill its link, and its probes.
- **Tests:** `full_store_is_a_stall_only_if_the_probes_fail`, `server_whose_gateway_refuses_large_writes_is_failed_over`,
  `store_that_refuses_large_writes_of_all_servers_causes_no_failover`, `server_whose_gateway_refuses_only_layers_is_failed_over`,
  `refusal_of_the_layers_of_all_servers_or_of_one_database_causes_no_failover`.
