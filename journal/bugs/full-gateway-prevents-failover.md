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
- **Only layers refused:** a server's health covered only its log. While the store rejects an object of a database, the server now sends a probe of that size under a key of no database. If that is refused too, it reports the size,
  and a stall for as long as another server stores it. A refusal of one database's keys therefore fails no server over. Its next process would have got the databases back within 2 s, so the controller has it
  repeat the probe, and withholds them until that succeeds. This costs one probe per 2 s during a refusal.
- **Only `databases/` refused:** the probes succeeded, because they were outside that prefix. They are now under `databases/probes/`, which costs one more LIST at each start. A refused probe must not count as
  a refused layer, or the probes never end. The test is `server_whose_gateway_refuses_only_the_keys_of_databases_is_failed_over`.
- **A limit above 16 MiB:** a server tries one byte, 16 MiB and the whole refused size, in that order, and reports the first that fails. A large probe repeats 4 MiB of random bytes. An accepted one counts for as
  long as the next takes. A transient error counts like a rejection, since a gateway that refuses a body may reset the connection.
- **Timeouts** start a probe of one byte. A probe of the layer's size was rejected: it would also time out on a link that the server's own transfers fill, and a wrong failover pauses all its databases.
  So a gateway that silently stalls only large bodies still looks like a slow link. A sender sees only what its socket has accepted, so with the 20 MiB that buffers can hold, a link at the lowest supported
  rate shows no progress for over 10 minutes either. The expected failure is `server_whose_gateway_stalls_only_large_layers_is_failed_over`.
- **Leaked probes:** with probes in every outage, the simulation found their objects after late writes and crashes. The controller's audit deletes them, for one more LIST per store every 30 s.
- **Cost of both:** during a refusal above 16 MiB, the other servers upload probes of that size until the failover. In an outage, each server with a failed flush sends four more small PUTs per round.
- **Tests:** `full_store_is_a_stall_only_if_the_probes_fail`, `server_whose_gateway_refuses_large_writes_is_failed_over`,
  `store_that_refuses_large_writes_of_all_servers_causes_no_failover`, `server_whose_gateway_refuses_only_layers_is_failed_over`,
  `refusal_of_the_layers_of_all_servers_or_of_one_database_causes_no_failover`.
