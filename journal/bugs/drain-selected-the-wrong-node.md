# `node drain` drained the page server with the id of a log server

- **Found by** the tester of the operator's tools, a model.
- **Symptom:** with both nodes named after their machine, the command reported success, and the log server kept its logs.
- **Cause:** a page server took precedence, and nothing refuses a duplicate id.
- **Fix:** `node drain`, `activate` and `remove` refuse an ambiguous id, and name the HTTP calls that are not.
- **Rejected:** refusing the registration, which would stop such a log server in the middle of an upgrade.
- **Test:** `node_commands_refuse_an_id_that_a_server_and_a_log_server_share`.

## After a restart of the controller

- **Found by** the tester of that fix, a model.
- **Cause:** a new leader lists a log server only from its first heartbeat, so the id of one that was down selected the page server.
- **Fix:** the command also asks for the log server's record in the store. `node remove` stores a marker for that incarnation, which frees the id.
- **Rejected:** deleting the record, which a sealer and a recovery still use.
- **Cost:** one or two GETs per command. An id that 0.4.0 has removed counts as that of a log server until `DELETE /v1/log-servers/ID` is repeated.
  The tester of upgrades, a model, found that neither the refusal nor the changelog said so. Both do now. The store cannot tell that state from a log server that is down.
- **Tests:** the same, and `every_leader_knows_a_log_server_from_its_start_until_its_removal`.
