# Small commits hid a gateway that refused the packs of one server

- **Found by** the tester who records clients' requests, a model.
- **Symptom:** one server's gateway refused bodies above 1 MiB. A commit of 2 MiB never became durable while another database of that server kept committing, and there was no failover.
- **Cause:** any stored segment ended the stall of the log, whichever write was stuck.
- **Fix:** the refusals of a log's write count as a stall while the other servers store probes of that size, from the first to the latest refusal. A successful write of that size ends it, so the retry of a random refusal does.
- **Cost:** one uncontended lock per write of the log to the store.
- **Tests:** `small_commits_do_not_hide_a_gateway_that_refuses_the_packs_of_one_server`, `store_that_rejects_a_fraction_of_all_segments_causes_no_failover`.
