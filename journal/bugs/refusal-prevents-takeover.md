# A leftover sentinel file kept a standby from taking over

- **Found by** a model that tested [the controller's poll of refusals](controller-stays-on-refused-copy.md), which caused it.
- **Symptom:** while one node refused a third-party store, a running cluster had no active controller after that controller's failure.
- **Cause:** only the active controller took a heartbeat as a confirmation of the store.
- **Fix:** a standby does too, if the server has [confirmed](empty-server-stays-on-refused-copy.md) the store and can read it. It costs nothing.
- **Remains:** [a standby that gets no heartbeats](refusal-prevents-takeover-behind-load-balancer.md).
- **Test:** `a_standby_accepts_a_confirmation`.
