# A server with an empty directory kept committing to a refused copy

- **Found by** the tester of the operator's tools, a model.
- **Symptom:** it started first on an older copy. It and the controller acknowledged commits without limit although later servers refused the copy. The commits vanished when the original returned.
- **Cause:** running servers ignored refusals, and their first heartbeat made the controller ignore them too. Also, a controller polled refusals only after a successful renewal, so it resumed briefly every 5 s.
- **Fix:** controllers and page servers treat a refusal as an outage until the store is confirmed, by the creation of the cluster or by 10 minutes of use without a refusal. Heartbeats and their replies
  pass the confirmation on, so rolling restarts keep it. The poll has its own loop, and only a successful poll ends the outage.
- **Rejected:** a satisfied sentinel file as confirmation. The copy satisfies the file of a node that stopped before the copy was made, and that of the empty server after a restart.
- **Cost:** a leftover file in the first 10 minutes after a full stop causes an outage until its node is stopped. The errors name its host and file. In that time, one GET a second per node and third-party store.
  One optional field in a heartbeat and in its reply; a node of an earlier release counts as confirmed.
- **Remains:** the commits before the first refusal and up to about 1 s after it, and a first refusal after 10 minutes. Before a refusal, every disk and message equals those of a deliberate restore.
  [Commits to log servers](log-servers-commit-during-refusal.md) also continue.
- **Tests:** `node_without_a_file_stops_at_a_later_refusal`, the scenario `empty_server_on_older_copy`, `confirmation_period_counts_only_time_without_refusals`,
  `a_confirmation_survives_a_rolling_restart_but_no_full_stop`. `node_without_a_file_refuses_an_older_copy_before_any_other_node` and `first_node_without_a_file_refuses_an_older_copy` are expected to fail.
