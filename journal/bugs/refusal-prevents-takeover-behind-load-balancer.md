# A refusal prevents the takeover by a standby behind a load balancer

- **Found by** a model that tested [the confirmation of a standby](refusal-prevents-takeover.md). It is a regression from [the controller's poll of refusals](controller-stays-on-refused-copy.md): 0.2.0 takes over.
- **Symptom:** a node with a sentinel file from another copy refuses a third-party store, in a cluster that has never stopped. The active controller fails, and the standby is not active 40 s later.
- **Cause:** only a heartbeat confirms the store for a standby, and a load balancer that checks `/health` sends it none. It treats the refusal as an outage, and cannot take the lease.
- **A fix needs** a path from the active controller to the standby for the confirmation. It must prove that the active controller runs now on the same store: a flag in the lease alone
  would also be in an older copy, so the standby would have to see a renewal. That changes a stored format or the protocol.
- **Rejected, without an attempt:** a confirmation period for controllers, as page servers have. A controller that waited alone on an older copy would confirm it, and pass that on to an empty server.
  That would replace an outage by lost commits.
- **Fixed** by the [witness rule](../../docs/internals/store-identity.md). The test is `a_standby_without_heartbeats_takes_over_after_a_server_has_lost_its_sentinels`.
