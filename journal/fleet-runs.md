# What the first fleet runs changed

`fleet-measurements-0.1.0.md` has the conditions and the results. This entry has the fixes and the wrong guesses.
`fleet-pacing.md` continues it, and closes most of what is listed as not done.

## Unbounded fan-out to object storage

A shutdown released all databases at once, so that none waited for another. With 20,000 databases,
17,755 releases timed out and the exit took 17 to 19 s; each concurrent request needs a connection. The
next process recovered them from the log, so nothing was lost. Releases now start 256 at a time, and
one that takes over 0.5 s gives up its permit, so stuck ones still cannot block the rest. The exit
takes 2.5 to 6.6 s. Orphan listings had the same shape and got a limit too, whose gain was not measured.

The bug hid a second one. Recovery had attached most databases before the wake-up test began, which
then passed with 252 to 797 ms. After the fix it took 1.2 to 1.4 s in three runs.

The limits on concurrent on-demand attaches and remote reads were then varied on two machines:

| Attaches / reads | Slowest first read, ms | Other databases' commit p99, ms |
|---|---|---|
| 512 / 512 | 794, 873, 916, 1,053 | 245 to 290 |
| 128 / 128 | 651, 711, 787, 853 | 49 to 65 |
| 64 / 64 | 665, 788, 860, 877 | 28 to 35 |
| 128 / 512 (chosen) | 787, 829 | 62, 65 |

64 is better for commits, but at S3's 30 ms per request 1,500 attaches would take 1.4 s. The likely
mechanism is that the commit log shares a connection pool with attaches, and gets a connection that
the object server has not accepted yet. A pool of its own was not tried.

## Moving a busy database

Rounds of flush and prefetch were meant to converge. At 40 MB/s over links of 65 MB/s their flushes took 0.39,
0.62, 0.99 and 1.19 s, and the release then took 3.5 s. There are now two such rounds, followed by
rounds that only flush. The gain is not established: in the one run at 40 MB/s, one move paused for
445 ms, and the other went to a starved machine and paused for 15 s.

## Restart

The drain on SIGTERM removed each database's local files, so the cache reuse that
`rebalancing.md` counts on never happened. Only a test shows the fix; its gain was not measured. The
same holds for waking only the catalog waiters of the databases that changed.

The exit still waits for the attach on each destination, so one slow destination holds a server for
the whole 6 s drain timeout. Ending the drain at the last release would avoid that.

## Wrong guesses

- 28% of the socket ceiling looked like a safe load. The ceiling uses large pipelined transfers;
  open-loop traffic has small packets, and the tunnel's cost is per packet. That run was abandoned
  after one starved server had been failed over twice.
- Slow drains on the development machine looked like a protocol problem. The object server had two
  CPUs on an overloaded machine. With more, the same drain took 3.8 s instead of 8.9 s.
- One failover of 16 s on that machine remains unexplained. The controller now logs when it suspends
  failover, and no fleet run whose log was searched had that line.

## Not done

- A database that is recovered serves only after its log has been uploaded as layers: 4.2 s at 40 MB/s.
- Nothing ran at the full rate, and rebalancing was not measured.
