# A store that was slow for all nodes got healthy servers fenced

- **Found by** a tester of the 0.3.0 fixes, a model. No release had the bug.
- **Symptom:** with 10 servers, and 30 % of all GETs taking 1.2 s, a server was fenced within 15 s.
- **Cause:** a reachability probe was abandoned after 1 s, and only then the next one began. Four slow probes in a row looked like a store that cannot be read.
- **Fix:** a probe starts every 500 ms whether or not earlier ones have ended, and any response within 4 s ends the stall.
- **Second fix:** seven delayed probes in a row still fenced a server, and so did four of the latency probe. After a slow probe, both now send four at a time.
- **Cost:** up to 32 probes in progress per server and endpoint early in a fault, and 8 latency probes per second instead of 2 while reads take 100 ms or more.
- **Tests:** `late_responses_end_a_stall_but_an_outage_does_not`, `ten_delayed_probes_in_a_row_fail_over_no_server`,
  `a_server_whose_gateway_takes_seconds_per_request_loses_its_databases`.
