# `node drain` drained the page server with the id of a log server

- **Found by** the tester of the operator's tools, a model.
- **Symptom:** with both nodes named after their machine, the command reported success, and the log server kept its logs.
- **Cause:** a page server took precedence, and nothing refuses a duplicate id.
- **Fix:** `node drain`, `activate` and `remove` refuse an ambiguous id, and name the HTTP calls that are not.
- **Still open:** a new leader does not know a log server that is down, so its id then selects the page server. The tester of the fix found that.
- **Rejected:** refusing the registration, which would stop such a log server in the middle of an upgrade.
- **Test:** `node_commands_refuse_an_id_that_a_server_and_a_log_server_share`.
