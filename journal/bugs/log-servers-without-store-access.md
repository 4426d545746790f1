# Log servers without access to the store looked healthy, and blocked a failover

- **Found by** the tester of durability, a model.
- **Symptom:** the store refused the credentials of two log servers. They stayed `active`, and after a crash of the page server its databases were unavailable until the access returned.
- **Cause:** a fence needs a read of the header, and a failed read was only a debug message.
- **Fix:** a log server probes the headers and reports a failure. The controller reads the same header, and declares the log server `failed` if only that one fails. It also reads the header for a pending fence,
  which covers a crash before the log has moved. Both use optional fields of the heartbeat, which release 0.4.0 ignores.
- **Rejected:** a failure that the log server declares by itself, which would stop commits in every outage. Trims and seals on the controller's word, because they erase segments, whereas a wrong fence only restarts a server.
- **Regression:** the tester of these fixes, a model, found that a restarted member took the controller's fence for a trim position of 0, and reported its trimmed segments as lost. Only an unchanged member
  asks the controller (`restarted_log_servers_that_cannot_read_the_header_report_no_lost_data`).
- **Later:** a fence also [reaches it from a restarted controller](fence-waits-for-controller-verification.md).
- **Cost:** one GET every 2 s for each log server.
- **Tests:** `log_servers_without_store_access_are_failed_until_it_returns`, `log_servers_without_store_access_do_not_block_a_failover`, and for healthy log servers `an_outage_of_the_log_bucket_fails_no_log_server`.
