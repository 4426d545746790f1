# A hold ended while its renewal waited in the socket of a paused server

- **Found by** the tester of the core, a model.
- **Symptom:** a server was paused for longer than a hold, without a failover. The renewal had been sent at the start of the pause, and got `lsn_expired`.
- **Cause:** on resumption, the expiry ran before the server had read its sockets. Only an attach suspended the expiry.
- **Fix:** holds end and history expires by a clock of their own. If the cluster's time advances by 1.5 s between two of its readings, it stays at the earlier reading for 10 s. The expiry reads that clock itself, so no order of threads matters.
- **What the first fix missed,** found by the tester who rechecked it: those 10 s also passed during a second pause. And 30 s into a store outage without log servers, the server had no lease, and refused renewals without recording them.
  The 10 s count only time in which the server runs and has its lease, which also prolongs the suspension after a crash. A hold needs no lease, because the log confirms its answer.
- **Rejected:** suspending the expiry for 10 s after each pause. A starved server, which looks paused every few seconds, would never erase anything. And the first renewal would have removed the other ended holds from the manifest.
- **Cost:** after a pause, the expiry and `compact` are up to 10 s later.
- **Tests:** `holds_that_have_ended_in_a_pause_of_the_server_can_be_renewed_after_it`, `a_pause_does_not_count_toward_the_time_for_resending_a_hold`, `a_hold_outlasts_an_outage_in_which_the_server_loses_its_lease`.
