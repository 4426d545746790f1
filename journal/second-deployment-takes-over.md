# A second deployment took over the catalog

- **Found by** the tester of public failure reports, a model.
- **Symptom:** a controller with another admin token became the leader when the first restarted, and neither deployment served.
- **Cause:** a takeover needed only access to the bucket.
- **Fix:** a standby presents its token to a leader that it sees writing the head. After a refusal it takes over only if a page server accepts the token. Asking
  only the servers would keep a copy of a bucket with its own token from ever starting, since its catalog lists the servers of the original. A controller that
  starts while no leader runs, or that cannot reach the address in the head, is not stopped.
- **Cost:** one handshake per leader and standby.
- **Test:** `a_standby_with_another_admin_token_does_not_take_over`, `a_standby_that_the_servers_accept_replaces_a_leader_with_another_admin_token`.
