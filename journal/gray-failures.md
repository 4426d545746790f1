# Exits and gray failures

## An exit

A refused connection alone may be a firewall, so the controller waited 0.8 s for a stored heartbeat. An exit also closes the connection that carries the
heartbeats, which a firewall that rejects packets does not. Both together now take 0.1 s and one read of the store. The 0.1 s remain because servers that are
killed together must count as a majority before the first of them is failed over, and because a supervisor that restarts a process at once keeps its disk cache.

With the store at 30 ms and no CPU cost, one survivor then serves 2,000 databases with traffic after 1.5 s and all 20,000 after 8.3 s. That run also had no
rate limit on the idle ones; the two changes were not measured separately.

With real processes (077046b), the 20,000 took 12.8 s. An attach took 0.24 s and 1,750 ended per second, so only about 420 of the 768 pending recoveries were at the
server, and the rest waited for the catalog. The limit is now 1,280, which gives 6.2 s in simulation and was not run with processes.

## A slow server

| Option | Verdict |
|---|---|
| Compare the p99 of reads and commits | It depends on the requests, so one tenant could have a server fenced. Not built. |
| Compare the ownership checks of the logs | Each header is on one endpoint, so a slow object server would make a share of the servers look slow. Not built. |
| Compare pings | A slow link of the controller alone would move databases. The heartbeat's round trip is therefore subtracted. |
| All servers read the same key | Chosen, with the pings. It costs two GETs per second and server. |

A drain needs several requests of the slow server for each database, so its duration has no bound. A server with traffic is therefore fenced. On machines, one that ran a
tenth of the time was declared down after 2.9 and 3.6 s, and no other server was in two runs of 11 minutes with 100 servers.

The exception for a server's own overload failed its test twice. The first version took the load at the last fast probe as what the server can carry, but probes
lag behind the load. The second compared only the current load, so a single second with a lower rate fenced the server. It now compares the peak.

## A server that clients cannot reach

Reports from clients had been rejected, because one client behind a firewall would get every idle server fenced in turn. The controller cannot tell that client from
a real partition if it is the server's only one. So the action is made harmless instead: the server still answers the controller, and releases just the reported
databases. A plain lookup is no report, because clients also send one for a slow request.

Nothing but a client can show that the fault has ended. Returning all databases after a delay would pause them all again, so one returns first.

The pause is 3.4 s, in simulation and on machines. Half of it is the client's own 1.5 s timeout for a silent connection.
