# Many short waits for buffer memory left a connection silent

- **Found by** `outage_keeps_local_data_readable_bounds_memory_and_ends_without_an_operator`, which hung in about three of four runs once its server had 256 MiB.
- **Symptom:** in a store outage, one writer's commits filled its flush budget, and no further commit of any writer on that connection arrived.
- **Cause,** from the metrics and the code: a large frame waits in its socket for up to 750 ms, so that the pings behind it are answered within the client's 1.5 s. That bound was per frame.
  Pacing freed the memory for one frame every few hundred milliseconds, and nothing was acknowledged, so the waits added up. The client closed the connection, and its writers then waited for the end of the outage.
- **Fix:** the bound is for the sum of the waits since the last response.
- **Rejected:** a bound on the sum alone would refuse a bulk load that is acknowledged all the time.
- **Cost:** with saturated buffers, a commit of many parts can be refused after 750 ms in total.
- **Test:** `many_short_waits_for_buffer_memory_do_not_leave_a_connection_silent`.
