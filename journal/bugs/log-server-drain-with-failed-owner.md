# A log server was `drained` while an unsealed log named it

- **Found by** the log tester, a model.
- **Symptom:** with the only page server down, all three members were reported as drained and were retired. The log could never be sealed.
- **Cause:** "in no ensemble" came from the requests of owners in the last 5 s.
- **Fix:** a draining log server reads the headers of all unsealed logs, and its heartbeat says whether one may name it. An unreadable header counts as naming
  it.
- **Cost:** a drain needs object storage, and waits for the seal of a failed owner's log. A drained log server lists the logs every 2 s. The heartbeat has the
  optional field `may_be_member`.
- **Remains:** a log server of release 0.2.0 does not send the field, and is drained as before.
- **Tests:** `a_log_server_drain_waits_for_an_unsealed_log_whose_owner_has_failed`.
