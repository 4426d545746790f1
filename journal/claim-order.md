# The order of claims

## Problem

In three runs of `follower-failover` on an otherwise idle 32-core machine, the longest pause was 4.3, 4.6 and 4.9 s, against a target of 1 s. That build had the fix of
[the backlog](backlog-after-a-failover.md), without which it was 4.9, 10.3 and 11.4 s.

The survivor completes about 1,000 claims per second, in no useful order. Yet a follower answers the reads of its database, so only a commit has to wait for a claim, and the workload's
rates give only about half of the databases one in the first second.

## Options

| Option | Outcome |
|---|---|
| The controller sorts its attempts by the load in the last heartbeat | Not built. A heartbeat lists 96 databases, and says nothing about a commit that is waiting now. |
| A lookup says whether a commit is waiting | Not built. A route has one lookup at a time, and that of a read is nearly always first. Existing clients would not send it. |
| The follower reads the manifest and lists the layers once its link ends | Not built. It gains at most 0.3 s after a crash, on a server that has no spare CPU then. |
| Route clients to the survivor when the claim starts, and let their requests order the claims | Chosen. It also moves the lookup and the connection into the time of the seal. |

A claim that no request waits for takes one of a quarter of the attach permits, or waits for 1 s. The request `claim` now returns at once. Before, 2,000 of them exceeded the
1,024 credits of the controller's connection, and the first `attach` arrived 1.1 s after the seal.

## Measurements

Each column is one run on an otherwise idle 32-core machine, with 0.2 to 1.7 s of steal time. The first is the unchanged workload, and the others end after 29 s. Times are in milliseconds after the
failure. All runs also had a window of 768 instead of 512 commits for a writer with a backlog.

| | Crash | Crash | Crash, huge pages in the object server | Crash, no limit on other claims | Silence |
|---|---|---|---|---|---|
| Verdict | 709 | 509 | 230 | 494 | 1054 |
| The log is sealed | 1091 | 855 | 480 | 1235 | 1345 |
| The five heavy writers are attached | 1751 to 3560 | 2631 to 3013 | 849 to 2107 | 2649 to 2739 | 1485 to 1721 |
| The last attach ends | 3560 | 3013 | 2401 | 2835 | 3381 |
| p99 of `medium_commits` in the worst second, less the verdict | 1560 | 1214 | 778 | 2029 | 981 |
| Pause: median | 1012 | 756 | 346 | 746 | 1048 |
| Pause: p99 | 2329 | 1921 | 1196 | 2320 | 2128 |
| Pause: maximum | 3767 | 4190 | 3936 | 4170 | 2742 |
| Read p99 of the run, highest of three streams | 14.5 | 5.2 | 37.7 | 18.1 | 1.8 |

- The limit on other claims is worth about 0.5 to 1.2 s for an ordinary commit, by one run without it. It does nothing for the maximum.
- A heavy writer's backlog now shrinks by 0.7 s per second. With the smaller window it was 0.45 s, in a run on a busy machine.
- The survivor uses 7.0 to 7.4 of its 8 cores for the reads of its followers before any claim starts, and 7.8 afterwards. Both service workers are 70% to 100% busy.

Two further changes follow from these runs. **Neither has been measured.**

- The verdict came after 0.2 s in two of five crashes, and after 0.5 to 0.7 s in the others. That matches the timeout for a refused connection, so the exit was probably not recognized:
  the connection of the heartbeats had to end within 100 ms of the first failed ping. A process with thousands of sockets closes them over a longer time. It now has 300 ms more.
- The heavy writers are admitted first, and still ended last in most crashes. The probable cause is that the run queue gives each database an equal share of its class, so a replay of 25 MB
  advances no faster than each of hundreds of short claims. The replay of a promotion now runs in the class of reads.

## The other workloads

One run each, shortened to between 19 and 40 s, without those two changes. None had a violation.

| Workload | Longest pause | Target | Where the time goes |
|---|---|---|---|
| `read-only-failover` | 119 ms | 1,600 | |
| `read-only-restart` | 113 ms, p99 31 ms | 50 and 25 | Unknown. The p99 is one store round trip. |
| `read-only-crash` | 3.5 s | 1.7 s | The process needs 1.0 s from opening its cache to serving, and 2,000 attaches take 2.2 s. |
| `peak-restart` | 1.0 s | 1.0 s | The heavy writers' moves, and others' commits for up to 0.4 s |
| `peak-crash` | 15.4 s, with 12 s of steal time | 3 s | It serves after 1.8 s, and is attached after 5.9 s. The backlog of 150,000 reads/s then takes over 10 s. |

## Open

- The maximum pause was about 4 s in every crash, even when all attaches had ended after 2.4 s and the commits' p99 was 2.5 s. In a run on a busy machine, reads of the heavy writers waited as long as
  their commits. Their followers load no layers, so these reads are the first suspect.
- A claim costs the survivor about 0.7 ms of CPU time on its service workers. With two of them, 2,000 claims cannot end within the second. Only a sealed header that names the successors avoids them.
- A replay yields after 128 commits, so one of large commits can exceed its time slice by far. Shorter slices would queue it behind the reads of its own database, and have not been measured.
- After a verdict at 0.2 s, the seal ends at 0.5 s and the first attach at 0.55 s. The target of 1 s is within reach only if nothing queues.

## Wrong guesses

- That huge pages slow the object server down. On a busy machine it spent 22% of its time zeroing them for the threads of new connections. Without them it used as much CPU time, and the
  best run had them. The change was dropped.
- That the copy of the log's tail dominates the seal. On an idle machine, reading it takes 5 to 35 ms, and the whole seal 0.2 to 0.3 s in four of five runs.
