# Another attempt at five unexplained observations

Each had been seen once or a few times before release 0.4.0. All attempts ran on a shared host with 32 CPUs, at a load average of 57 to 245. The data was on tmpfs, except in the last row. The scripts are not in this repository.

| Observation | Attempt | Verdict |
|---|---|---|
| An object server ended without a log line. | Signals and resource limits | Probably a signal, which is not proven. It [logged nothing after SIGTERM](bugs/silent-exit-after-a-signal.md), and now does. |
| A cluster took [over 60 s to recover](independent-check-0.4.0.md) from injected faults. | Three recorded runs with 90 faults, injected by packet filters, at a load average of about 150 | Not reproduced. The slowest recoveries took 3.6, 2.6 and 12.8 s; the last includes a wait for `accept-store`. |
| A server and a controller [did not answer for 30 s](idle-databases.md#real-processes) during the creation of 100,000 databases. | Two runs with one server and three log servers, while another process polled each node | Not reproduced. No health check took over 0.4 s. In the second run, no status took over 0.12 s, and no creation over 2.3 s. |
| `reference-s3.toml` built a [commit backlog of 14 s](waiting-writers.md). | One run of 55 s with 2% of its reads | No verdict. Commits waited for up to 44 s, but the generator itself was up to 28 s late. All 10,128 compared pages were right. It needs a host of its own. |
| [Four testers' scripts](release-checks-0.4.0.md) for earlier bugs failed once, and passed when repeated. | Their names are lost, so the 36 for the controller and for access ran once. | Not reproduced. 35 pass, and one was stopped after 9 minutes. The other areas did not run. |

## What the attempts leave open

- The checker failed one of the three recorded runs, because two databases answered `unavailable` after a recovery. Both had been deleted a moment earlier, and its client stops retrying for a deleted database.
- The original runs with a slow recovery sent all links through a proxy. Another such proxy [caused stalls of 30 s](bugs/slow-start-behind-a-test-proxy.md) by itself, which supports that suspicion without proving it.
- In the first run with 100,000 databases, at a load average of up to 214, the controller logged four times that it could not write its catalog, and the server once that no controller accepted its heartbeats.
  That run measured only health checks, and its logs were not kept. The second, at up to 106, had no such warning. The original had about 320, so a starved object server remains a candidate.
