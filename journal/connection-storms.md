# Bursts of connections, and lost peers

## TLS handshakes

When 2,000 connections were reset at once on a server with a quarter of a CPU, every accepted socket started its handshake on a reactor. They queued for over 2 s, their clients gave up and connected again, and pings waited behind them.
Reads timed out until the run ended, and 3 to 6 healthy servers were failed over.

| Option | Verdict |
|---|---|
| A semaphore, on the reactors | It bounds the queue, but an RSA signature still stops a reactor for about a millisecond or more. Not built. |
| Session resumption | A client caches 8 tickets for a server, and has thousands of connections. Not built. |
| A pool of threads, oldest first | In an overload every handshake waits until its client is about to give up. Not built. |
| **A pool of threads, newest first** | Completed handshakes are fast, including that of a controller's new connection. One that has waited 1.5 s is closed, and has cost only the parsing of its hello. |

The guess that the pool alone suffices was wrong. The reset also hits the controller's connection, and its new handshake can be buried under later ones and refused. The server then looks unreachable.
Heartbeats therefore report a backlog of handshakes, during which the timeouts for latency and reachability do not run. A flag in the hello that puts nodes first was rejected, since any client could set it.

These are all runs of the script. Other work saturated the machine in each, and the clients' new budgets were added after the first two.

| Version | Build | Slowest read | Read p99 from 30 s after the reset | Failovers | Servers' CPU time |
|---|---|---|---|---|---|
| Pool | debug | 35 s | 16 s, and 2.8 s before the reset | 1 | 26 s |
| Pool | debug | 31 s | 30 s | 4 | 66 s |
| Pool | release | 22 s | 89 ms | 1 | 22 s |
| Pool | release | 6.5 s | 86 ms | 0 | 12 s |
| Pool and report | debug | 5.3 s | 87 ms | 0 | 13 s |

No ping failed in the last run, so it does not show the report's own gain. Only unit tests cover that.

## The object server

Above three quarters of `max_connections` it closed every connection after its response, so that idle ones could not exclude other clients. In a fleet of 300 servers, connects then rose from 530 to 9,400 a second,
each with a new thread and runtime, and the throughput fell by two thirds. At the maximum it reset new connections, which a node takes for a possible restart of the store.

A new connection now waits and replaces exactly one: the longest idle one, or else the next that gets a response. The first could race with a client's request, so it must have been idle for 1 s. The second must be 1 s old, which bounds the connects to one a second for each slot.
Serving idle connections without a thread would allow six times as many per descriptor, but adds two wake-ups to each request. It was not built. The fleet run was not repeated.

## Lost peers

A machine that disappeared with 400 of a server's 512 connections left its replacement 48 after 120 s. Every socket now has keepalives after 30 s and a `TCP_USER_TIMEOUT` of 60 s, and the replacement had all 400 after 62 s.
A shorter idle time would cost packets: 30,000 idle connections already send 1,000 probes a second. The timeout also ends a connection whose peer has not read for 60 s, as the server's own timeout for unread responses does.

## Several addresses

A name's addresses were tried in sequence under one timeout of 2 s, so a first address that dropped packets hid the others. Attempts now start 250 ms apart, and the last address that worked goes first. In the script, a command took 0.3 s and a server registered in 0.4 s, where both had failed.
The S3 client's library races only the two address families. It now has a connect timeout, which it divides among the addresses.
