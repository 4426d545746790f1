# A server's own transfers got it fenced as slow

- **Found by** the core tester, a model.
- **Symptom:** on links of 100 Mbit/s, one streamed commit or one move got healthy servers failed over in turn.
- **Cause:** the transfers delayed the store probe, and the load that excuses slowness counted only reads and completed commits.
- **Fix:** the heartbeat has the bytes per second to and from the store, counted as they flow. Slow probes are no evidence for 3 s after that rate has been more
  than twice the last one with fast probes.
- **Cost:** a really slow server is failed over only 3 s after such a burst. The heartbeat has the optional field `store_bytes_per_s`.
- **Tests:** `a_server_that_slows_down_under_its_own_transfers_keeps_its_databases`.
