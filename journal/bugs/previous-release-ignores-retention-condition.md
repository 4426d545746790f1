# A node of release 0.2.0 ignored the condition of a retention

- **Found by** a tester of [the fix for delayed calls](delayed-http-call.md), a model.
- **Symptom:** with a controller of this release and a server of 0.2.0, a delayed `PATCH` set `retention_s` to 1 after a later call had set it to null.
- **Cause:** the condition was a new field of `set_retention`, and unknown fields are ignored.
- **Fix:** it has its own message type, `set_retention_if`, which such a server refuses. The error names the remedy. A null retention without an expected version needs no condition, and still works.
- **The same mistake elsewhere:** a standby passed the default retention to an active controller of 0.2.0. It now asks for the leader's release first. A rollback between those two requests is not detected.
- **Rejected:** a check in the controller, also for a longer retention only. The server has no version, and clients set a retention at the server, so it can change between the check and the write.
- **Cost:** that one HTTP call is refused in such a cluster. The documented upgrade has no such server once a controller is upgraded, and the CLI and the clients are not affected.
- **Tests:** the scenarios `delayed_retention_on_previous_server` and `delayed_default_on_previous_controller`.
