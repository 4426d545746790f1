# Inherited logs and claims

## Problem

A server that was lost at peak traffic paused its 2,000 databases for 12 to 17 s. Each attach waited for the seal, replayed the log, uploaded layers, and then wrote the manifest and its copy.

## Options

| Option | Outcome |
|---|---|
| Append the replayed commits to the new owner's log | Not built. It needs no new format, but writes hundreds of MiB during the failover. |
| Always write the manifest before the replay | Not built. It would give a manifest that the store has rolled back a new generation, which hides the damage. |
| Inherit the logs. Write the manifest first only in a failover, and only if no unlisted layer has a later commit. | Chosen |

The upload remains for format level 3, for a shortage of unflushed memory, and for more than four inherited logs.

## Timeline

`scripts/failover-timeline` ran copies of `follower-failover` and `follower-suspend`, shortened to 36 s, twice each on an otherwise idle 32-core machine. The build also had followers, the arena cache and a
failure timeout of 1 s, so the gain of each change by itself is unknown. No run had a violation or a false failover. Steps are in milliseconds after the controller's verdict: minimum, median and maximum.

| | Crash | Crash | Silence | Silence |
|---|---|---|---|---|
| Attach starts (p99 instead of the maximum) | 63, 631, 1576 | 150, 634, 1507 | 119, 1317, 2238 | 163, 776, 1716 |
| Claim ends | 168, 1082, 2430 | 221, 1293, 2599 | 250, 1923, 2668 | 257, 1268, 2352 |
| Replay of the sealed log starts | 1166, 1317, 2431 | 796, 1357, 2599 | 1361, 1942, 2668 | 560, 1433, 2353 |
| Attach ends | 1166, 1432, 2479 | 796, 1404, 2599 | 1361, 1976, 2725 | 560, 1488, 2413 |
| Pause: median, p99, maximum | 613, 2095, 6137 | 454, 2325, 4920 | 1644, 3281, 5748 | 1017, 2702, 8345 |
| Steal time (s) | 1.1 | 2.0 | 1.3 | 8.4 |

## Wrong guesses

- A count of round trips predicted 0.7 s. The survivor completes only about 900 claims per second, and attaches queue for their start. The cause has not been profiled.
- The longest pause outlasts the last attach by seconds. It matches the commit latency of the five writers of 40 MB/s, so it is probably their backlog.
- If the seal was blocked, the controller took a claim for a finished move. It now seals the inherited logs before it decides.
