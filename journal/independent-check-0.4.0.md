# The independent check of release 0.4.0

A model that wrote none of the checked code listed the promises of the manual, recorded what clients sent and received while real processes failed, and compared the record with each promise.
It extended the programs of [the earlier checks](independent-check.md), whose client and replay share no code with the product. It also wrote the fix under [Findings](#findings), which nobody else has reviewed.

## Method

A cluster has four page servers, two controllers, one or two object servers, and none, three or four log servers. All are release builds on one machine, with their files in memory and layers of 64 KiB to 1 MiB.
`database_idle_timeout` is 2 s. One load of each of the last two commits keeps the defaults for that option, the layer size and the flush age.

| Load | Requests |
|---|---|
| Pages | 30 busy databases get commits from competing writers, reads of any LSN, the change feed, and about ten administrative calls per second. A fifth of the writers use the Rust client through Python. |
| Followers, in the same run | Reads go to listed, former and arbitrary followers, with current, outdated and forged receipts. Three in ten ask for the last commit that was *sent*. Every server is asked directly after a deletion or a revocation has returned. |
| Released databases, in the same run | 24 databases sleep for 2 to 7 s. Each then gets up to four of these within 50 ms: moves, a deletion, a branch, a rename, a revocation, a commit, a read, and a status request to every server. |
| SQLite | Nine processes make transfers in three databases, and are killed and paused too. |
| Volumes | Three programs write, truncate, rename, unlink, read and sync files. Before each call, they log the digest that the tree will have. Their instances are killed, terminated, paused and replaced. |

Up to four faults overlap: SIGKILL, SIGTERM, SIGSTOP, one-way and two-way partitions, drains, erased, old and stalled disks, and errors and stalls of the store. Between them comes one directed fault:

- the failure of the active controller, or of an owner whose databases are being deleted, revoked or moved;
- SIGKILL of all nodes;
- an object store that is empty or 8 s old for several seconds, under running or restarted nodes;
- the removal of the last three segments of each open log, and a tenth of the others, with or without `cluster recover`.

A run ends with SIGKILL of all nodes, the erasure of the page servers' disks, and a read of every database; or with a purge of everything and a search for leaks.
A run of pages fails unless the servers' counters show reads by followers, promotions and releases. The checker reported all 21 falsified histories.

## Runs

These are the runs of pages. The last three columns come from the servers' counters.

| Commit | Runs | Faults | Requests | Commits | Pages compared | Pages from followers | Promotions | Releases |
|---|---|---|---|---|---|---|---|---|
| `48571729` | 11 | 269 | 1,525,519 | 252,733 | 11,559,075 | 803,646 | 2,451 | 2,782 |
| `bd64e505` | 4 | 141 | 822,977 | 168,878 | 6,245,339 | 623,813 | 1,334 | 1,210 |
| `7936741b` | 4 | 163 | 926,082 | 169,919 | 6,260,294 | 616,056 | 1,420 | 1,154 |
| `22790ee1` | 8 | 346 | 2,111,004 | 413,328 | 11,161,999 | 1,640,316 | 3,709 | 1,896 |
| `54d59638` | 3 | 67 | 249,604 | 64,517 | 2,180,723 | 87,051 | 585 | 327 |

No run lost a commit or returned a wrong page. Across the same commits, the other loads were:

| Load | Runs | Size |
|---|---|---|
| SQLite | 12 | 116,829 acknowledged transfers, 414 faults of the cluster and 218 of clients |
| Volumes | 12 | 36,543 syncs, 394 checked starts and 453 faults |
| File access under `strace`, without faults | 14 | 4,420 moves and 1,200 deletions. The eight runs after both fixes had no finding. |

The round on `54d59638` was short: 110 s per run, with one run each of SQLite and volumes, and none with four log servers or a search for leaks. Its SQLite extension and Python module were builds of `d449b591`.

## Promises

| Promise | Check | Result |
|---|---|---|
| P1 | No confirmed LSN is below one that an earlier response, also a follower's read, has shown to be durable. Every acknowledged commit is in the final log. | Held |
| P2 | Each page has the checksum of the replayed page. No read succeeds beyond the log or the page count. | Held |
| P3 | Under `strace`, no server touches a database's files after its move or deletion has returned, except to remove or take over a directory. No layer is uploaded after a deletion. | Two [findings](#findings), both fixed |
| P4, the time | Every SIGTERM under faults; and a server with 2,000 dirty databases, also with a slow or paused store | At most 14.7 s; and 19.5 s with the paused store |
| P4, the refusals | Every error is retryable, or follows from the history. | Held |
| Writers | Epochs rise, a fenced writer gets no acknowledgement and the right `final_lsn`, a resend applies nothing, and an invalid commit changes nothing. | Held |
| Versions and changes | `find_version`, the change feed and the written pages match the log. Two holders never have one reservation. | Held |
| Retention | No version expires early or under a hold, and `oldest_lsn` never falls. | Held |
| Deletion | Nothing succeeds afterwards. After a purge of everything, no layer or local file remains. | Held. Only partitioned former owners still served reads, which is the documented exception. |
| Branches, rewinds, undeletes, renames, backups | Each result has the content of its source at the right LSN. | Held. One partial backup [lacked a layer](#findings). |
| Tokens | A revoked token is refused, a valid one is not, and one without history sees none. | Held |
| Catalog reads, and a standby that follows the catalog | Lookups and listings on both controllers reflect every acknowledged change, across takeovers. | Held |
| Followers | They serve only durable LSNs whatever the receipt, and nothing after a deletion or a revocation. The exception for former owners is not granted to them. | Held |
| Promotions and released databases | P1, P2 and the writers' rules across them, also when a move races a deletion or an attach | Held |
| Log servers | Commits survive one erased or old disk, and SIGKILL of all nodes. | Held |
| Witnesses | No node serves from an empty or older store, and all continue once the right one is back. `cluster accept-store` is needed only after a disk was lost. | Held |
| Segment copies | A failover or `cluster recover` restores the removed segments of an open log. | Held |
| SQLite | Sums are constant and never stale. Acknowledged transfers are stored once, and failed ones only after `SQLITE_IOERR_FSYNC`. Past versions are exact. Moves and rolling restarts fail no transaction. | Held |
| Volumes | An instance starts with a tree that its predecessor had at or after its last sync. No call fails in an outage. None starts and succeeds after the successor's command has started. Past versions are prefixes. | Held |

**Not checked here:** P5 and every latency, including that a failed follower delays no commit; the deadlines of erasure; wrong clocks; panics; an idle database in a store outage; TLS; prefix tokens; upgrades; imports and exports;
`mmap`, `sync` and `syncfs` on volumes; MinIO and S3. The files were in memory, so no run tests `fsync`. The project's own tests of these are listed in [Guarantees](../docs/reference/guarantees.md).

## Findings

| Finding | Cause | State |
|---|---|---|
| The source of a move wrote cache files up to 72 ms after the move had returned. | The database was released, so the controller only told the destination to attach. A read had started an attach on the source, which preloads layers during its CAS, and learned only later that it had lost. | `finish_release` now waits for that attach. |
| With `follower_count` 0, the source wrote cache files up to 6 s after a move there and back. | The plan of the first move's follower outlived its attachment. | `ad481969` had fixed it meanwhile. |
| Beside 60 databases that each flush twice a second, the follower of one with 156 MiB and 80 reads/s had no local file after 30 s, against 47 MiB without them. It was listed as `ready` after 2 s. | The download budget goes strictly by reads per byte. | Documented. Its reads were exact, and a move took 0.6 s. |
| If a log that is already sealed loses a segment, `cluster recover` reports a possible loss and fences the writer, although a copy restores the segment. | The log counts as damaged from the first failed read. | Unchanged. Nothing was lost. |
| In one run, the verification of a partial backup reported a missing layer of a database that the backup had not listed as failed. | Probably the check: the backup's bucket was on the object server that was replaced by an old copy during that backup, and so lost acknowledged uploads. The copy was not kept, so this is unconfirmed. | Unchanged. Only a verification notices such a loss. |
| A server whose cache disk is stalled at its start exits after 1.5 s, and names the cause. | It must list its cache directory. | Unchanged |

## Errors of the check

- **Earlier P3 findings with followers were wrong.** The script took a follower's new directory on the source for the attachment's. It now counts a directory only if that was in use between two statuses of one generation.
  With every call shifted by 500 ms, it still reports dozens. It had also taken a backup's uploads for the database's.
- **Two calls up to 4 ms after a deletion** were probably already under way, because `strace` stamps a call when the tracer gets to run. They did not recur, also not in a later trace of 60 deletions with 1,799 calls.
- **A reported violation of P1 was a wrong inference.** Another writer had fenced the epoch of a reservation before its response, so `durable_lsn` was not the start of `opened_epoch`. The protocol page now says so.
  Likewise, a late duplicate of a conditional `open_writer` returns the present LSN, and not `expected_lsn`.
- **Clusters that never started** had got no `cluster init`, because the harness recognized the executable by its name.
- **Three runs did not recover within 60 s, or answered too late,** while other programs loaded the machine to six times its CPUs. All links went through a Python proxy, and stalled together.
  The later runs use packet filters, and each recovered. That points to the proxy, but does not prove it. No recovery time of this check is a measurement.
