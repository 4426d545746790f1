# Retries and resends in the client

## Problem

A move should add only a few milliseconds to the server's own pause. A failover leaves thousands of
databases with hundreds of requests each, which must not overload the controller or the survivors.

## Decisions

- **The delay is a quarter of the failure's age**, from 1 to 400 ms. A doubling delay can overshoot
  the end of a pause by 100%; this one by 25%.
- **The delay belongs to the database.** With one per request, old requests would still sleep after
  a new one has found the owner.
- **Lookups run in the background.** If a retry waited for one, an unreachable controller would delay
  the return to a restarted server.
- **An overdue request triggers a lookup.** Pings are not enough: a server that has lost its object
  store answers them while it is failed over.
- **A `pipelined` flag on each commit** makes the conflict behind a refused commit retryable. The
  alternative is a refused state per connection and database, and a rule that clears it. That rule
  is subtle, because a refused commit can turn out to be durable, and the writer then never resends it.
- **An acknowledgement confirms only its own commit**, since its durable LSN can include a later
  writer's commits. `final_lsn` and a status in the writer's own epoch confirm more, but only if
  they equal an LSN in the writer's chain.
- **A commit that times out stays queued**, because its successors depend on it. Ending the writer
  instead would make every object store outage need the application's help.
- **After a failure, 256 KiB is resent until the first acknowledgement.** A move takes several
  attempts, and each would otherwise resend the whole backlog of a bulk writer.

## Measurements

Real processes with 5 ms of store latency, on a heavily loaded machine. One database had a commit
and a verified read about every 2 ms. No request failed.

| Event | Runs | Slowest commit or read in each run |
|---|---|---|
| Move | 11 (3 with TLS) | 39 to 47 ms |
| SIGKILL of the owner | 1 | 2.0 s |
| SIGSTOP of the owner | 2 (1 with TLS) | 2.3 and 2.5 s |

The controller's failure timeout was 2 s.
