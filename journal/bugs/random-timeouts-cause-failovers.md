# A store that let a fraction of all log writes hang failed healthy servers over

- **Found by** the search for [intermittent faults](../two-verdicts.md) in the simulated cluster, by a model.
- **Symptom:** in a cluster of two, a server was failed over within seconds of the start of such a fault.
- **Cause:** a write and its one hedge both hung until their timeout of 4 s. Stalls were therefore either unnoticeable or longer than the 3.5 s that count as a failure, and the rule that a stall must be
  eight times that of the peers had nothing to compare the first one with.
- **Fix:** while both are pending, a third request is sent and replaced every 400 ms, or at twice the hedge delay. A stall of 3.5 s now takes ten hanging requests in a row, and the peers' shorter stalls come first.
  Commits in such a fault also wait for 400 ms instead of 4 s.
- **What failed:** the first version replaced the hedge itself. A tester of the fixes, a model, showed that no hedge finished once the latency had risen to 450 ms, so one hanging request caused a failover.
  The test is `hedge_finishes_although_the_latency_of_the_store_has_risen`.
- **Rejected:** a longer timeout while the server's own probes succeed, which delays the failover of a server whose gateway fails only segments. More probes by the peers, which load a failing store in a large cluster.
- **Cost:** while the store hangs, each of a log's hedges is sent 2.5 times a second, on a new connection.
- **Remains:** no finite observation tells ten unlucky requests from a fault of one server, so a failover by chance stays possible.
- **Result:** in runs of 30 s on two servers, with probabilities from 0.1 to 0.7, 30 of 140 had a failover before, and none of 280 with the first version, and none of 140 with the final one.
- **Tests:** `store_that_lets_a_fraction_of_all_log_writes_time_out_causes_no_failover` and `start_of_random_timeouts_of_log_writes_causes_no_failover`. Both run every probability and report all failovers.
  A server now notices the end of an outage sooner, so in `check_retry_after_store_outage` a rename can finish after its HTTP call has timed out. A retry by the former name alone then rightly finds nothing, and the test checks the renamed database instead.
