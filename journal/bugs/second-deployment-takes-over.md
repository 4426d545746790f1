# A second deployment took over the catalog

- **Found by** the tester of public failure reports, a model.
- **Symptom:** a controller with another admin token became the leader when the first restarted, and neither deployment served.
- **Cause:** a takeover needed only access to the bucket.
- **Fix:** a standby presents its token to a leader that it sees writing the head. After a refusal it takes over only if a page server accepts the token. Asking
  only the servers would keep a copy of a bucket with its own token from ever starting, since its catalog lists the servers of the original. So without a leader's
  answer, a server's refusal counts only if that server's stored heartbeat changes in this bucket within 3 s.
- **Remains:** a controller that reaches no running node of the first deployment takes over. That is also how the token of a stopped cluster is replaced.
- **Cost:** one handshake per leader and standby, or per server before a takeover without a leader. The start on a copy with another token takes 3 s longer.
- **Tests:** `a_standby_with_another_admin_token_does_not_take_over`, `a_standby_that_the_servers_accept_replaces_a_leader_with_another_admin_token`,
  `a_controller_with_another_admin_token_does_not_take_over_while_no_leader_runs`, `a_controller_on_a_copy_takes_over_although_the_original_servers_refuse_its_token`.
