# Journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. An entry describes the code
when it was written; the [manual](../docs/README.md) describes today's product. [`bugs/`](bugs) has one report per fixed or open bug.

## Reads, caches and the disk

- [What the read cache holds](read-cache.md)
- [Page versions, and databases that overwrite themselves](page-versions.md)
- [The page table, and misses that search once](page-table.md)
- [The page directory](page-directory.md)
- [Cache lookups without a shared lock](slot-table.md)
- [An independent test of the data path](data-path-test.md)
- [Network runtime: thread per core, turns and quanta](network-runtime.md)
- [One read loop per reactor](read-loop.md)
- [Batched reads, hot connections and the backlog](batched-reads.md)
- [Thread placement and the read tail](thread-placement.md)
- [An executor for the tasks of databases](executor.md)
- [What bounds each task of a page server](task-limits.md)
- [Flushes and compactions on idle reactors](idle-reactors.md)
- [Where slow reads wait: preempted lock holders and BBR](read-tail.md)
- [The cost of ingest](ingest-path.md)
- [Local disk reads and writes](disk-io.md)
- [Data three times the memory, on one disk](disk-overload.md)
- [Submitting disk reads](disk-submission.md)
- [Disk time and disk threads](disk-time.md)
- [Whole files or blocks on the local disk](disk-block-cache.md)
- [Downloads into a full local disk](disk-eviction.md)
- [What a busy database writes to the local disk](disk-footprint.md)
- [What followers cost a server that reads from disk](cost-of-followers.md)
- [Why `reference-disk` builds a backlog, and a seventh reactor](reference-disk-capacity.md)
- [Cold caches, and reads through a move](cold-caches.md)

## Layers and compaction

- [Layer map and compaction](layer-map-and-compaction.md)
- [Compaction of large and sparse databases](large-database-compaction.md)
- [The index of a memory layer](memory-layer-index.md)
- [How a layer proves its identity](layer-identity.md)
- [Who may delete a shared layer](branches.md)
- [Which database a shared layer counts for](usage-of-shared-layers.md)

## Commits

- [Group commit](log-group-commit.md)
- [Commit log checkpoints](log-checkpoints.md)
- [The path of a small commit](small-commits.md)
- [Busy databases that wait for their commits](waiting-writers.md)
- [The CPU of the segment thread](segment-thread-placement.md)
- [A copy of each segment instead of a watermark](segment-copies.md)
- [Rare flushes of small databases](rare-flushes.md)
- [The log server](log-server.md)
- [Log servers that are slow, but not silent](slow-log-servers.md)
- [The owner and the sealer of a replicated log](log-replication.md)
- [Streamed commits](streamed-commits.md)
- [Lost stores, damaged logs and large commits](log-damage.md)

## Memory and overload

- [The arena](arena.md)
- [The server's heap](heap.md)
- [Recovering a commit that is larger than memory](recovery-memory.md)
- [One fair queue for every resource](scheduler.md)
- [Isolation from floods and scans](isolation.md)
- [Extreme inputs](extreme-inputs.md)
- [The kernel killed a server during a purge](heap-limit.md)
- [Memory accounts](memory-accounts.md)
- [Evicting attachments](attachment-eviction.md)
- [Idle databases, many branches and the standby's catalog](idle-databases.md)

## The controller and failover

- [Followers](followers.md)
- [Catalog layout](catalog.md)
- [Failure detection and the order of recovery](failure-detection.md)
- [Inherited logs and claims](inherited-logs.md)
- [A backlog that never drained, and where a failover spends its time](backlog-after-a-failover.md)
- [The order of claims](claim-order.md)
- [Exits and gray failures](gray-failures.md)
- [Keeping the fleet stable under correlated failures](correlated-failures.md)
- [What the first fleet runs changed](fleet-runs.md)
- [Moving thousands of databases without stalling the rest](fleet-pacing.md)
- [Rebalancing](rebalancing.md)
- [Time that one wrong clock cannot change](cluster-time.md)
- [Revoking tokens and reloading credentials](token-revocation.md)
- [Tokens for a name prefix](prefix-tokens.md)
- [Two verdicts, and faults that all servers share intermittently](two-verdicts.md)
- [The read lease is renewed only by a proof of ownership](read-lease-needs-proof-of-ownership.md)
- [Models of the standby and of the seal with one CAS](standby-models.md)
- [Deletions and revocations wait for the lease of a former owner](former-owner-leases.md)

## Object storage, damage and recovery

- [Digests, timeouts and the start-up probe of the S3 client](s3-transport.md)
- [One adaptive limit on store requests](store-request-limit.md)
- [Review of the S3 client](s3-client-review.md)
- [The write path of the object server](object-server-write-path.md)
- [Torn, damaged and missing files in the object server](object-server-integrity.md)
- [Binding nodes and clients to one store](store-binding.md)
- [Refusals where the stored data cannot decide](ambiguous-evidence.md)
- [Caveats that became mechanisms, and three that cannot](remaining-caveats.md)
- [A copy of the manifest](manifest-copy.md)
- [Catalog damage, recovery and finalization](catalog-damage-and-finalization.md)
- [Backups](backups.md)
- [A store is used only once it is confirmed](witnesses.md)
- [What a node proves about its store](store-probes.md)
- [Counters whose last value a recovery has lost](counters-after-a-recovery.md)

## Clients and interfaces

- [A file system for unmodified PostgreSQL](volumes.md)
- [`sync` on a volume, and the lease of an instance](volume-syncs-and-leases.md)
- [Ending all processes of a volume's command](volume-process-tree.md)
- [What no volume can avoid](volume-limits.md)
- [Bulk loads, scans and cold reads on a volume](volume-speed.md)
- [A new timeline after the rewind of a volume](volume-timelines.md)
- [The cost of a volume's sync with many open files](volume-sync-cost.md)
- [Confining the command of a volume's copy](volume-confinement.md)
- [Cost of a request in the client](client-connection.md)
- [Retries and resends in the client](client-retries.md)
- [The client under overload](client-overload.md)
- [Reactions that multiplied an overload](reaction-budgets.md)
- [Bursts of connections, and lost peers](connection-storms.md)
- [A congestion window per server](congestion-window.md)
- [Credit for throttled writers](commit-credit.md)
- [The HTTP API is a client](http-api-over-the-client.md)
- [Reads through Python and HTTP](python-and-http-reads.md)
- [An import is ordinary commits](import-through-commits.md)
- [Flags, variables and files from one definition](option-sources.md)
- [The SQLite VFS](sqlite-vfs.md)
- [Wrapping SQLite's R-tree and FTS5 modules](sqlite-module-wrappers.md)
- [Prefetching SQLite rows and overflow pages](sqlite-prefetch.md)
- [A VFS that knows its connection](sqlite-connections.md)
- [The SQLite write lock and its round trips](sqlite-write-lock.md)
- [The latency of SQLite transactions](sqlite-latency.md)
- [SQLite connections after a rename](sqlite-renamed-databases.md)
- [The result code of a refused token](sqlite-token-errors.md)
- [The sizes of commits in `db log`](commit-sizes.md)
- [Encrypted SQLite files](sqlite-encrypted-files.md)

## Code structure and formats

- [Why the fixes after 0.4.0 have no format level](no-format-level-5.md)
- [Format level 5, and the end of the level 3 encoders](format-level-5.md)
- [Splitting the attachment](attachment-components.md)
- [One written format, with tagged fields](tagged-formats.md)
- [Refusing the programs of releases 0.1.0 and 0.2.0](refusing-old-programs.md)

## Testing

- [Deterministic simulation](simulation.md)
- [Faults in real processes](process-faults.md)
- [The independent check](independent-check.md)
- [The independent check of release 0.4.0](independent-check-0.4.0.md)
- [Simulation, soak and upgrade checks of 0.4.0](release-checks-0.4.0.md)
- [The checks of release 0.5.0](release-checks-0.5.0.md)
- [Another attempt at five unexplained observations](unexplained-stalls.md)
- [Mutation testing of the safety checks](mutation-testing.md)
- [The race tests fail without their protections](removed-protections.md)
- [Tests that had been weakened](weakened-tests.md)
- [The soak test](soak.md)
- [The workload runner](workload-runner.md)
- [Two test harnesses](test-harnesses.md)
- [Tests on a machine without free CPUs](slow-machines.md)
- [The duration of CI](ci-duration.md)
- [Expected failures for the known issues](known-issues.md)

## Measurements of releases

- [Measurements of release 0.1.0](measurements-0.1.0.md)
- [Fleet measurements of release 0.1.0](fleet-measurements-0.1.0.md)
- [What the fixes of 0.3.0 cost in latency](cost-of-the-0.3.0-fixes.md)
- [The cost of the first fixes after 0.4.0](cost-of-the-fixes-after-0.4.0.md)
- [Where the time of the reference workload goes](where-the-time-goes.md)
- [Reference workloads of releases 0.1.0 and 0.2.0](measurements-0.2.0.md)
- [What the restructuring and format level 4 cost](cost-of-the-restructuring.md)

## Accepted limits

- [The manual's caveats and contradictions after 0.4.0](caveats-after-0.4.0.md)
- [Offline guesses of the admin token, and unencrypted data](limit-admin-token-and-encryption.md)
- [A misplaced catalog object of format level 1](limit-catalog-identity-at-level-1.md)
- [A copy of the store from the moment of a disk failure](limit-copy-at-a-disk-failure.md)
- [Shared files and backups keep erased data](limit-erasure-of-shared-files-and-backups.md)
- [A manifest that is put back after the finalization keeps its format](limit-manifest-put-back-after-finalization.md)
- [A move or a deletion has no time limit while the store is down](limit-move-during-a-store-outage.md)
- [Options that allow stale results](limit-options-that-allow-stale-results.md)
- [The recovery of a very large commit takes minutes](limit-recovery-of-a-very-large-commit.md)
- [Latency after a store outage, and the recovery times of a fleet](limit-recovery-times-after-faults.md)
- [What a revocation cannot reach](limit-revocation-without-communication.md)
- [What a shutdown cannot take back from the kernel](limit-shutdown-and-the-kernel.md)
- [Stores that break an assumption](limit-store-properties.md)
- [Tombstones and log headers are never deleted](limit-tombstones-and-log-headers.md)
- [Two failures in one ensemble](limit-two-log-server-failures.md)
- [Usage counters go back after a crash](limit-usage-counters-after-crash.md)
