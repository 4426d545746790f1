# After an outage, a failed GET could force no check of a third-party store

- **Found by** a test of the gateways that failed once on a busy host. The test was first changed to fail a listing instead, on the guess that a slow check alone made failed GETs count for nothing.
- **Symptom:** a write reached a store that had been replaced after a failed GET, and succeeded.
- **Cause:** a failed GET is ignored while the last check has used a listing *and* the last GET of the sentinel has failed. A GET that was only slow made the first true, an outage made the second true, and
  neither ended with its cause. Until the next renewal, the node took a healthy store for one that fails all GETs. The store then had to change within 100 ms of a check, or during a request of less than 1 s.
- **Fix:** after a failed check, the next begins with a GET, and a check that begins with a GET forgets earlier failures of GETs.
- **Test:** `failed_get_forces_a_check_after_a_slow_check_and_an_outage` has both orders, and does not depend on time. The helper `restart_store` fails a GET again.
