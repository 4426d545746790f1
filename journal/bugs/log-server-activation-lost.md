# A restart of the controller undid the activation of a log server

- **Found by** the tester of the operator's tools, a model.
- **Symptom:** `node activate` succeeded, the controller restarted within 250 ms, and the log server was `drained` again.
- **Cause:** only the log server stores its drain flag, and it learns the flag from the reply to its next heartbeat. The controller answered before that.
- **The same mistake elsewhere:** a drain waited for the log server's memory, not for its disk. The activation of a stopped log server lasted only as long as the leader.
  The other calls of `dispatch_request` answer after a catalog transaction, or, like the removal of a log server, change nothing that a new leader would know.
- **Fix:** a heartbeat says whether the flag is on the disk. Both calls wait for one that follows their change.
- **Rejected:** the flag in the catalog, which needs format level 3 and would give it two owners.
- **Cost:** an activation takes up to three heartbeats and one sync. That of a stopped, drained log server gets `unavailable` until it runs. A log server with a failed disk, or of release 0.2.0, confirms from memory.
- **Tests:** `crates/controller/tests/cluster/log_servers.rs`.
