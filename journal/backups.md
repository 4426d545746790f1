# Backups

## Problem

A plain copy of a live bucket had 33 of 1,000 databases corrupt, because compaction deletes layers between the copy of a manifest and
the copy of what it lists.

## Decisions

The alternatives were rejected by reasoning. Only the chosen design was built.

| Question | Chosen | Rejected |
|---|---|---|
| What is copied | Layer files and one manifest version. Layers are immutable, so an increment is a set difference, and history is kept. | Page exports lose history and read through the servers. |
| Compaction during the copy | Continue with a newer manifest. | A pin in the manifest leaks storage when a backup is abandoned, or needs a lease. |
| Deleting beside a running backup | Each backup uploads under its own prefix and reuses only what its bases list. One catalog CAS orders the two. | With one shared pool and a lock, a paused deleter whose lock was broken removes a layer that a new backup has reused. |
| Identity after a restore | New database ids. The summary block of each layer is rewritten. | With the old ids, tombstones forbid a restore into the same cluster, and old tokens and caches would match. |
| Registering a restored database | An unfinished import, whose released manifest is replaced. | Layers without a catalog record look like damage to the audit, and nobody would remove them. |
| Branches | A temporary origin database holds the shared layers, and is purged at the end. | Independent copies multiply the size by the number of branches. |
| HTTP | The controller uses only a bucket from its own configuration. | An endpoint in the request would let a caller make a node send data or signed requests anywhere. |

A move or a failover can attach the empty database while its layers are being uploaded. That owner would take them for orphans, or for
proof that its manifest has been rolled back. Provisional names avoid that, but compaction would then rewrite every delta with a commit
table. So restored layers have generation 1,000,000, and a manifest copy provides the proof instead.

## Measurements

`docs/performance.md` has the drill. Its 256 jobs back up about 3,300 small databases a second, and raise read p99 from 0.6 ms to as much as
41 ms. The load generator's own send lag rose to 17 ms in the same second, so part of that is contention for the shared CPUs. The
default is therefore 32 jobs, which the drill has not measured.

600 seeds of the simulation profile `backups` had no violation, with 1,043 interrupted restores and 2,130 killed processes.
