# A size limit that all nodes shared fenced a healthy server

- **Found by** the tester who records clients' requests, a model.
- **Symptom:** a gateway answered 413 to bodies above 1 MiB. After one large commit, its server was failed over. The seal needed the same write, so all its databases stopped.
- **Cause:** only the status of a full disk made the other servers try a write of the refused size. With any other status, their small probes counted as proof that they could take over.
- **Fix:** a permanent rejection of a log's write counts like a [full disk](full-gateway-prevents-failover.md).
- **Rejected:** the same for transient errors. A healthy store has some, and each would make all servers upload large probes for 5 s.
- **Remains:** a store that fails one kind of log object for all servers, such as only segments, looks like the fault of the first busy server. A fix needs probes with the name of the failing object.
  The expected failure is `store_that_fails_one_kind_of_log_object_for_all_servers_causes_no_failover`.
- **Test:** `limit_on_the_size_of_a_body_causes_a_failover_only_if_one_server_has_it`.
