# A first start on MinIO took 10 to 35 s (a fault of the test's proxy)

- **Found by** a model that started clusters on MinIO, with this release and with 0.4.0. Its set-up is not recorded, but the testers' usual one, with a Python proxy before the store, gives the same symptom. That proxy is not in this repository.
- **Symptom:** the start-up check of concurrent writes took a multiple of 4 s.
- **Cause:** MinIO closes a connection after status 412 without announcing it, and resets it if the next request has arrived. The proxy forwarded a close, but not a reset.
  The read after the conflict then waited for its timeout of 4 s. The check causes 14 conflicts.
- **Evidence:** the seconds until a controller and a server had started, in 25 alternating runs each, on a saturated host with MinIO on tmpfs:

  | Path to MinIO | Median | Maximum | Runs above 4 s |
  |---|---|---|---|
  | That proxy | 0.8 | 29.1 | 10 |
  | The same, forwarding a reset as a close | 0.7 | 1.3 | 0 |
  | Direct | 0.7 | 1.0 | 0 |

  On the host's busy disk, one direct start of four took 5.6 s. A trace of another slow start there showed MinIO taking 3.4 s for one PUT.
- **Fix:** none in the product. The first guess, a request that hangs in the HTTP client's pool, was wrong: each stalled request had reached the proxy.
