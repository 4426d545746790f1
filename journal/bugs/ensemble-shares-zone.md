# Two members of an ensemble shared a zone

- **Found by** the log tester, a model.
- **Symptom:** after a controller restart, with one member cut off from the controller, a replacement came from that member's zone. The loss of the zone gave
  `data_corrupt`.
- **Cause:** zones come only from heartbeats, and an unknown zone counted as a zone of its own.
- **Fix:** no log server is added beside a member that has not reported. The ensemble stays as it is, or a change replaces that member too.
- **Rejected:** the zone in the header, which needs a new format and would not protect clusters before their finalization.
- **Cost:** such an ensemble is not balanced, and without a spare for both members it keeps a faulty one.
- **Tests:** `no_log_server_is_added_beside_a_member_of_unknown_zone`.
