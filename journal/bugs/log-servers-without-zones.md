# Log servers without a zone formed a quorum on one machine

- **Symptom:** three log servers with default options ran on the page server's machine. After the loss of that machine, acknowledged commits were gone, which a cluster
  without log servers would have kept.
- **Cause:** a missing zone counted as a zone of its own, so absent evidence was taken for independence.
- **Fix:** `zone` is required. The controller gives no logs to a log server of 0.3.0 that has none, and lists it as `failed` with that cause.
- **Of the same kind:** `a` and `A` were two zones. A member also got the zone of a later process with its id, so a spare from its real zone could join it.
- **Rejected:** the host name as the default. Containers on one machine have different host names.
- **Tests:** `log_server_needs_a_zone`, `log_server_without_a_zone_is_in_no_ensemble`, `zones_that_differ_only_in_case_are_one_zone`,
  `member_does_not_get_the_zone_of_another_process_with_its_id`.
