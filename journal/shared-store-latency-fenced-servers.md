# A store that was slow for all nodes got healthy servers fenced

- **Found by** a tester of the 0.3.0 fixes, a model. No release had the bug.
- **Symptom:** with 10 servers, and 30 % of all GETs taking 1.2 s, a server was fenced within 15 s.
- **Cause:** a reachability probe was abandoned after 1 s, and only then the next one began. Four slow probes in a row looked like a store that cannot be read.
- **Fix:** a probe starts every 500 ms whether or not earlier ones have ended, and any response within 4 s ends the stall.
- **Cost:** up to eight probes in progress per server and endpoint during a fault.
- **Remains:** about seven probes in a row that all take seconds still fence a server, even if the store drops requests of all nodes at random.
- **Test:** `late_responses_end_a_stall_but_an_outage_does_not`.
