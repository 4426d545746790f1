# A server without the store kept its databases

- **Found by** the core tester, a model.
- **Symptom:** a server that was cut off from the store or from one endpoint, or whose clock was 20 minutes off, stayed `active`. Its databases were
  unavailable, and it got new ones.
- **Cause:** only the commit log counted, which works on log servers or on one endpoint. The latency probe read one key and ignored its result.
- **Fix:** each server reads from every endpoint twice a second, and reports how long one has failed. That is a fault only while another server reads all of
  them, and a failover only if most do. Counting it as a stall of the log would give every server a fault when one endpoint fails, and leave no destination.
- **Cost:** two GETs per second, server and endpoint, and an optional field in the heartbeat.
- **Test:** `an_idle_server_that_reaches_only_its_log_is_fenced_within_5_seconds`,
  `a_part_of_the_store_that_most_servers_cannot_read_causes_no_failover`.
