# Idle databases, many branches and the standby's catalog

## Problem

An attachment ended only when another needed its memory. A failover, a drain and a failback attached every database, and so did each controller takeover for every database with a retention.
Earlier single runs had shown 16 s for the failover of 16,893 idle databases, and 3.5 s for a takeover with 671,367. A burst of 300 branches stalled their parent for 6 to 13 s.

## Decisions

| Question | Choice | Rejected, without being built |
|---|---|---|
| How is an idle database released? | By the existing eviction: beyond the memory budget, or after `database_idle_timeout`, which is off by default (see "What failed"). | A second state that keeps the manifest owned |
| Where is the next expiry? | In the manifest, with the generation of the release. Any attach thereby voids it, and no other writer of manifests needs to know the field. | In the catalog. That would save a new leader one GET per database, but every release would need a catalog change. |
| How does a released database move? | One GET, one LIST and one CAS by the controller, and no request to a server | A route change alone. The manifest would name another server than the route, which route repair reverses, and a drained server could still attach the database. |
| How does a standby follow? | It applies a head's changes if they start with those that it has. After a snapshot it loads everything. | Adopting a snapshot unread. The head does not say which changes a snapshot replaces. |
| How are concurrent branches recorded? | One creation at a time waits for the manifest, and stores the ids of all that wait. | |
| When are a purged parent's descendants read? | When one of the holders of its layers is purged or drops one | Reference counts |

The LIST is not optional. Without it, the CAS would give a manifest that the store has rolled back the version of its lost successor, and the next attach would accept it.

## What failed

The timeout was first on by default, at 30 minutes. That broke a promise of 0.3.0: local data stays readable in a store outage, and small commits continue with log servers. An attach needs a CAS, so a
released database served nothing. The narrowing was documented instead of being treated as a fault, and no test combined a long idle time with an outage. These were the options:

| Option | Verdict |
|---|---|
| Release only without log servers | The promise covers reads there too. |
| Release only what the controller has attached and no client has used | After a failover, that is every idle database, and 0.3.0 kept them available. |
| Keep the manifest owned, save it on the local disk, and attach from there in the same generation | The best design, but not built. The second attachment must continue the first one's layer numbers, layer lists, log coverage and hold period, and its local files need an index outside memory. An owned manifest also fails over only by an attach, so the controller would need a new rule for databases without entries in the sealed log. |
| Release only beyond the memory budget, where 0.3.0 exceeded its limit | Chosen. The budget already bounds the cost of idle databases. |

The first record had only the start of the next erasure period. After a restart, `oldest_lsn` then rose up to four minutes later than before, which an existing test noticed. The record now also considers the expiry of the oldest file.

## Results

These are the bounds that tests with simulated time assert.

| Case | Bound |
|---|---|
| First read of a released database | 4 store round trips |
| Its first commit and read after a crash of its server | 2 s |
| Failover, failback and SIGTERM with 50 released databases | No attach |
| Takeover by a standby that has followed | No chunk is read |
| 300 concurrent branches | 20 writes of the parent's manifest, instead of one each |
| Purge of each of 200 siblings | 25 manifest requests on average, instead of one per sibling |

## Real processes

A script started an object server on a memory file system, a controller, three log servers and one server with 2 GiB and two reactors. It created 100,000 databases with one commit each, waited four minutes,
and counted requests in the object server's request log. [Performance](../docs/performance.md#idle-databases) has the figures.

- The first reads had a store latency of 200 ms, so that their duration counts round trips. These are the GET of the manifest, its CAS beside the GET of the layer, and the manifest's copy. The cause of the one slow read is unknown.
- For the failover, two empty servers joined, and the store had a latency of 5 ms. Only requested databases meet the target of 2 s. The others moved at 390 per second, and three in ten needed an attach.
- The standby had followed the catalog for 7 s, and was polled with a listing every 10 ms. A million databases, 300 servers and an active load beside the idle databases were not tried.
- While the host was loaded to ten times its CPUs, the server and the controller both stopped answering for about 30 s of the load phase. An earlier run with 99,000 databases had no such stall.

Release on a timeout would have saved little here: 28,000 idle attachments cost 0.5% of a core and no request. They do take up to a quarter of the shared memory from the cache.

## Repeated reads of manifests

**The changes of this section and the next were built and tested, but are not in 0.4.0.** They came too late for an independent review, and two of them decide what is deleted.
They were built again afterwards: see [the chain](bugs/tombstone-chain-delays-purges.md), [the listing](bugs/usage-listing-is-quadratic.md) and [the copies](bugs/idle-branches-copy-their-parent.md).

| Problem | Change | Result in simulated time | Rejected |
|---|---|---|---|
| 300 replacements of a database by its branch caused 71,537 manifest reads, and delayed another purge by 8 s. | The controller caches purged tombstones that have branches, which never change while it runs. | 200 replacements take 17 manifest requests each. The purge of the root then takes 8 round trips. | Shortening the stored chain. Recovery and the list of remaining branches follow those links, and an error there deletes data. |
| Each page of a usage listing read all descendants of a purged parent. | A page passes its assignment of the shared layers to the request with its cursor. | The reads grow linearly. | A cache by age alone, which would make a new listing stale |

A new leader still reads a chain once, one round trip per tombstone. So does the server of a live ancestor, in each of its searches.

## Branches that copied their template

With a retention, 30 idle branches stored 31 times their template, although no page had been overwritten. The erasure replaced every expired delta by an image, because a descriptor does not say whether a delta has dead records.

Before an erasure, a branch scans its inherited deltas, one per compaction step. A partition keeps them if each has at most one record per page, their pages are disjoint, and none is truncated, has a shrink, or
extends into another partition. The result stays in memory, so each attachment that erases reads the files once. A flag in the descriptor would save that read, but needs a format change and would not cover existing files.

The first version took the page ranges from the descriptors, and shared only a template of one flush: a delta with a commit table states page 0 as its first.

## A drain that did not report its result

A process test once failed because `node drain` succeeded without printing "is drained". The output was not recorded. A drain returns only when the server has no database, so the state can only have been `unreachable`, `down` or
`stopping`, which all hide `drained`. Half a `failure_timeout` of silence makes a server unreachable, and this release has halved that default. The first guess, the release of idle databases, needed 30 minutes and cannot have been involved.
The command now prints both facts, and a test suspends a server to check that.

## Left open

- A parent that has dropped a shared layer polled its descendants. That was [fixed later](bugs/idle-parent-polls-its-branches.md).
- A branch cannot adopt its parent's later images, because the search for references relies on inheritance only at creation. So each branch with a retention makes its own.
- Background moves still take two catalog changes each, and a server keeps 256 bytes for a released database until its history has expired.
