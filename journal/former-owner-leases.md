# Deletions and revocations wait for the lease of a former owner

## Problem

A server that was cut off from the store, its log servers and the controller served purged data and revoked tokens for 30 s after those calls had returned. The manual called this a limit, and
[the journal](limit-revocation-without-communication.md) argued that such a server cannot tell a revocation from an outage. That is true, but the call can wait instead, as it already did for followers.

The simulation hid it: the `partition` profile read from the servers only 30 s after a deletion, and no profile with faults read with a revoked token.
With the check made strict, seed 2 of `partition` failed: a server answered a read 9.2 s into the run, after the deletion had returned. The 24 seeds of `tokens` passed, because
none had a long partition, so that profile now also builds on `partition`.

## Design

1. A lease counts from the start of a check that has found the log unsealed. So every lease ends at most one lease duration after the seal.
2. An attach or a purge that replaces an owner without its release adds that owner's log to the manifest's `former_owners`. Moves, releases and the tombstone keep the set.
3. The controller waits for those leases between the tombstone and the change of the catalog. A revocation gets the remaining time from the owner, and the client sleeps for it.
4. Each process counts from the time at which it has first seen the seal. A controller skips the logs that the catalog lists as trimmed, which it does 45 s after the seal at the earliest.

## Options

Only the chosen ones were built. The others were rejected by the history given here.

| Question | Option | Result |
|---|---|---|
| What the manifest records | A flag, like `may_have_followers`, and a wait that counts from the attach | A database that is released within 30 s of a failover keeps the flag. Its deletion waits 30 s a month later. |
| | The end of the lease as a time | It compares the clocks of two machines, so a step of either shortens the wait. |
| | Nothing; every deletion waits for every recent seal | It delays the deletions on all healthy servers. The catalog also lacks a log that its successor has sealed. |
| | Only the last former owner | A server whose log is already sealed can still store a claim, so a later owner's seal can precede an earlier one's. |
| | The logs | Chosen |
| Who waits in a deletion | The server, before the tombstone | It holds one of the server's administrative permits, exceeds the controller's call timeout of 35 s, and cannot use the catalog's record of trimmed logs. |
| | The request, after the catalog has changed | A second deletion gets `database_not_found` meanwhile, which callers take for success. |
| | The controller's operation | Chosen. The server's reply carries the set, so a healthy deletion needs no further store request. |
| Heartbeats | They renew the lease, as before | A later process of the server seals the log before it registers. Until then every controller accepts the old process, which renews a sealed log's lease without limit. |
| | They never renew it | A lone server that reaches its controller but not the store would stop serving its cache, which a test forbids. |
| | The controller reads the header for each heartbeat | Four more store requests per second and server, and heartbeats would depend on the store's latency. |
| | The controller reads the header if the server's own checks are overdue | Chosen. It is a separate request, `confirm_log`, which a healthy server never sends. |
| The duration | 30 s for every log | A purge in a failover takes over 30 s. |
| | 6 s if log servers are configured | After a fallback to the store, an outage would end reads after 6 s. The sealer would also need a new header field. |
| | By the destination that the header names | Chosen: 6 s with an ensemble, and 32 s without. The owner shortens its lease before it sends the CAS that names an ensemble. |

## Cost

- The lease without log servers rose from 30 to 32 s. Heartbeats had renewed it every 250 ms, and checks do so every 2 s, so 30 s would have ended reads after 28 s of an outage.
- With log servers, reads now end after 6 s instead of 30 s if the store and two log servers are unreachable together. Checks run every second there.
- A crashed server has no lease, but a refused connection can come from a firewall, and a new process with its address can be on another machine. So the calls also wait after a crash, until a restart [proves the exit](#a-restart-proves-the-exit).
- A process that has not witnessed a failover counts from its first attach of a database that records it. The first version did not read the header then, so a revocation
  after a further move took 32.3 s with log servers. A test of every call after every history found that.
- An idle database that is never released or written gains one log id per failover.

## What else had to change

- **The revocation of a prefix token** skipped the databases that answered `database_not_found`. One whose deletion is waiting for a lease gives that answer while its former owner still serves the token. The call now waits until such a database has left the catalog.
  The first version did so only after that answer. A tester, a model, found that an unreachable owner gives a timeout instead, so the call failed after 30 s.
- **The first lease** counted from the start of the server, which follows the creation of its log by the scan of the cache directory. It now counts from before that creation.
- **Deletions** use the client's `operation_timeout`, like moves, because 32 s exceed the default `request_timeout`. A client of 0.5.0 gets a timeout then, and repeats the call.

## A restart proves the exit

The first version waited for the whole lease after every crash. `soak.toml` kills a server without log servers, restarts it after 1 s, and deletes databases throughout with a timeout of 30 s, so those deletions would have timed out.
The restarted process now reports the log of its predecessor, which it reads from the data directory under that directory's lock.

| Evidence | Result |
|---|---|
| The same server id or address | A partitioned machine and its replacement have both. |
| A file in the data directory | A copy of the disk has it too, while the original runs. |
| That file, with the same boot id, device and inode, read under the directory's lock | Chosen. A reboot voids it, but usually takes as long as the lease. |

Other servers do not learn of the exit, so a revocation on one of them still waits.

## Measured

On the simulated cluster of `former_owners.rs`, with a store latency of 5 ms, from the call to its return:

| The call starts | With log servers | Without |
|---|---|---|
| At the partition | 7.1 s | 33.2 s |
| Just after the failover, a release, a second failover or a restart of the controller | 6.0 to 6.2 s | 32.2 to 32.5 s |
| Just after a further move | 6.0 s; a revocation 9.0 s, because it first waits 3 s for followers and then reads the header | 32.2 to 32.3 s |
| For a database of another server, or after the lease | not measured | under 250 ms |

That tester also ran 17 histories of 10 calls on real processes: owners that were cut off or suspended, restarts, two failovers and moves. No read succeeded after a call had returned, whereas release 0.5.0 failed the same script. Healthy deletions took 11 to 62 ms.

## Remains

A manifest has the set only at format level 5, and a server of 0.5.0 has a lease of 30 s with log servers too. The promise therefore starts 32 s after the finalization of an upgrade.
A pause of a virtual machine that stops both its clocks lengthens this lease like every other.
