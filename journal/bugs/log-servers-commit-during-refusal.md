# Commits to log servers continued during a refusal

- **Found by** a model that tested [the stop at a later refusal](empty-server-stays-on-refused-copy.md).
- **Symptom:** after a full stop, page servers and log servers without sentinel files start on an older copy. A later server refuses it, but a connected writer's commits are still acknowledged,
  for all 25 s of the measurement, on the object server and on a third-party store. They extend the copy's history.
- **Cause:** a refusal acts as an outage of the store, and a replicated log is designed to acknowledge commits during an outage.
- **A fix needs** a check on the commit path: an unconfirmed page server must withhold acknowledgements during a refusal, but in no other outage. `Confirmation` has that state only for a third-party store.
  The object server answers `ClusterDataMissing` both for a refusal and for an unmounted disk, so it needs a distinct response. That was not attempted.
- **Fix:** [witnesses](../witnesses.md) replaced the refusals: a node serves only from a store that is confirmed.
- **Test:** the scenario `empty_log_servers_on_older_copy` was expected to fail, and was removed with the refusals. `a_power_loss_needs_no_operator_and_an_older_copy_does` covers the new protocol.
