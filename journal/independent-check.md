# The independent check

The project's own fault tests share the reference model and the client library with the code under test. The independent check
shares nothing: its client follows `docs/reference/protocol.md` and the HTTP API. [docs/internals/testing.md](../docs/internals/testing.md#independent-check)
has the method.

## Earlier runs

About 820 databases were live, and 400 of them were deleted together every 70 s. Eight were volatile: they had 1 or 4 MiB of mostly
compressible pages, and the busiest wrote about 12 MB/s. The servers had pinned threads, 512 MiB to 8 GiB of memory and layers of
512 KiB to 2 MiB, so two kept volatile files in memory, two overwrote local files, and two cached compressed pages. The load was
under 1,000 commits and 50 MB per second in all.

| Commit | Machines | Duration | Faults | Requests | Commits | Pages compared | Moves | Deletes | Violations |
|---|---|---|---|---|---|---|---|---|---|
| `1593cd4` | 10 | 245 s | 58 | 900,377 | 230,657 | 670,476 | 911 | 2,091 | 0 |
| `801a7ab` | 10 | 795 s | 218 | 2,642,060 | 628,879 | 1,545,780 | 2,997 | 6,045 | 1 |
| `801a7ab` | 10 | 365 s | 101 | 1,180,384 | 260,156 | 673,246 | 1,262 | 2,763 | 0 |
| `801a7ab` | 1 | 200 s | 140 | 186,075 | 54,815 | 160,960 | 296 | 183 | 0 |

The run on one machine had old disks and object store outages instead of partitions and power loss. The longest SIGTERM took 9.4 s.

## Two stale lookups

1. **After a partition** (the violation above). A former leader that was partitioned from the object store returned a database
   that the new leader had deleted, and so resolved a recreated name to the deleted id. Since `1593cd4`, a name is resolved only
   under the lease; [catalog.md](catalog.md#names-during-an-outage) has the options.
2. **After a resignation.** The standby takes over at once, while the former leader's lease was still valid. Since `bf94d19`,
   the lease ends before the resignation is sent.

Each probe recreates a database and looks it up on both controllers.

| Probe | Commit | Result |
|---|---|---|
| By name, 2 partitions of the leader from the store | `801a7ab` | 4 of 74 lookups return a deleted id. |
| By name, 4 such partitions | `1593cd4` | 0 of 120 |
| By name, 5 such partitions and one of the standby | `b6bc1ee` | 0 of 644 |
| By name, during the 245 s run | `1593cd4` | 0 of 18,637 |
| By deleted id, during that run | `1593cd4` | 385 of 37,040 return the outdated route, which is a hint. They follow five takeovers: four for up to 1.5 s, and one for 4 s, until the partition ended. |
| By name, after SIGTERM of a leader that gets no response to its resignation | `1593cd4` | A deleted id in 3 of 3 runs, until the process exited 1 s after the signal. |
| The same | `bf94d19` | None in 3 runs |
| The same, with a lookup every 10 ms | `b6bc1ee` | None in 6 runs. The former leader refused 304 lookups after the deletion. |

## Changes for `b6bc1ee`

- **New loads** reach the record index of memory layers (1 to 400 records per page in one commit), the buffer sizes of packs
  (commits within 60 bytes of 12, 64 and 512 KiB), and recovery during a bulk load. In the two bulk runs, the servers' counters
  show 40 checkpoints that followed 256 MiB of packs and fewer than 512 segments. No counter shows whether a merge was an early one.
- **The checker** now requires a final read of every database, so a recorder that ends early cannot pass.
- **One probe was outdated and failed.** It expected an HTTP read by name alone to succeed during an object store outage, which
  `1593cd4` gave up. It now requires the page with `?id=`, and a retryable refusal without.

## A bug that the check missed

Four runs of `b6bc1ee` compared 9.9 million pages without a violation, although that commit lacks the fix of `f72ae84`. The bug
needs an attach after garbage collection has dropped every file at a partition boundary. The run of `f72ae84` added four
databases with 4 s of retention and a move about every 4 s. That load was not run against `b6bc1ee`, so it is not known to
reproduce the bug.

## Changes for `4c93d0d`

That commit lengthens the segment interval while the store is slow, so both runs add store latency: 15, 40, 60, 150 or 300 ms
for 14 s of every 30 s, which gave 35 periods on single object servers, beside 15 periods of stalls. The recorded counters were not
used to confirm that the interval grew. Neither run had a violation. The longest SIGTERM took 9.7 s, against 6.1 s without latency.
The directed probes (P3 with inotify, SIGTERM during an outage, resignation) were not repeated.

A model that wrote neither change reviewed two test changes, by reading only:

- **The second `tracing` subscriber** in `remove_packs_during_merge` is as strict. No assertion changed, and events still go to
  the thread's own subscriber. With one subscriber, `tracing-core` 0.1.37 caches a callsite's interest from the thread that
  reaches it first. That could also make the two assertions of an empty log pass vacuously.
- **The replaced outage probe** is as strict for what `docs/internals/controller.md` promises: the same page comparison with `?id=`, and a
  new assertion that a name alone is refused retryably. The promise itself is narrower since `1593cd4`.

## Changes for `65c113b`

Both directed runs were on one machine, at overlapping times, on 8 CPUs and tmpfs. A proxy between each controller and the object
server made the partitions. The loads aim at replayed images, long reads, pack pacing and the lease for catalog reads.

- **Replayed images were made:** `long_page_replays_total` was above 0 on all six servers, and up to 1,561. The runs had 772 shrinks
  of those databases, 21,637 successful reads of 33 to 128 pages, and 81 large commits. No counter confirmed that packs were paced.
- **The probe reached former leaders:** they returned 162 outdated route hints, and no outdated answer that requires the lease.
  It does not cover the server list or the HTTP API.
- **The first run's probe of the cluster status was wrong.** It expected `paused` after a pause, but without `--rebalance` the state
  is always `disabled`, so it flagged 2,210 answers, from the first seconds and before any fault. Only the second run, with
  `--rebalance`, counts for that row.

These rows of `docs/internals/testing.md` were replaced. Their runs were on ten machines.

| Further check | Commit | Result |
|---|---|---|
| Lookups of a recreated name on both controllers, under faults | `b6bc1ee` | No deleted id in 30,014 answers |
| The same | `f72ae84` | No deleted id in 11,243 answers |
| The same | `4c93d0d` | No deleted id in 22,166 answers |
| Lookups by a deleted id | `b6bc1ee` | 389 of 59,049 answers are the outdated route, which is [a hint](../docs/internals/controller.md#standby). All come from a former leader, within 4 s of a takeover. |
| The same | `4c93d0d` | 74 of 44,510, all from a former leader, within 1.5 s of a takeover |
| The checker itself | `b6bc1ee` | It reports all 44 falsified histories, and a rollback of the object store to an old copy. |
| The same | `4c93d0d` | It reports all 40 falsified histories. |

### Review of the test changes since `5c7ce70`

A model that wrote none of them reviewed the diff. No assertion was removed or weakened. Existing tests only follow new signatures,
`requires_lease: false` keeps their former request, and `seed_reproduces_its_run` can no longer be ignored.

**The bounds on the soak's catalog count are an acceptable replacement.** They apply to that count alone, follow from
`catalog/store.rs`, and fail without samples. A separate simulation had 1,000 hours per row, with periods of 240 to 360 s:

| Series | The median fails | The bounds fail |
|---|---|---|
| No leak | 270 | 0 |
| Leak of 0.5 objects per hour | 186 | 0 |
| Leak of 1 per hour | 13 | 685 |
| Leak of 1.5, 2, 4 and 13 per hour | 0, 47, 562, 1,000 | 1,000 each |
| The peak rises by 1 and 2 per hour | 211, 35 | 205, 1,000 |
| One object leaks at 1,800, 2,700 and 3,300 s | 25, 565, 510 | 1,000, 1,000, 12 |

The bounds do not fail every series that the median fails. Where they miss a slow rise, the median fails less often than it does
without a leak. The exception is one object that leaks in about the last cycle of the run: the bounds miss it, and the median's
failure rate rises from 27% to 51%.

## A run of `65c113b` by its author

The existing client and checker ran once on ten virtual machines, with one change: some reads have 40 or 100 pages. The author of the code operated
them, so this is not an independent check. In 300 s it had 98 faults, 1,124,010 requests, 270,425 commits, 4,029,739 compared pages, 1,068 moves and
2,172 deletes. No commit was lost, no page was wrong, and no object leaked. One server process replayed 532 long pages during ingest.

**The checker reported one violation:** a route lookup by id returned a database 0.2 s after its deletion had been acknowledged. The logs show that
a former leader answered it, 0.6 to 0.9 s after the takeover and before it had noticed. `docs/internals/controller.md` allows that for a route, and the separate
probe has always seen it (137 times in this run). The checker does not, and earlier runs had not hit it. Neither the system nor the checker has been changed.

## Results of the first checker, through `65c113b`

The first checker no longer exists. Its load reached about 1,100 commits/s.

A mixed or bulk run uses release builds on ten virtual machines: four servers, two controllers, two object servers and two clients.
The servers have 4 cores and 512 MiB to 8 GiB of memory, and one has a local disk limit of 64 MiB. A run ends with a power
loss on every node. The servers' disks are then erased, and sampled versions of every database are read in full.
A directed run has three servers, two controllers and one object server on one machine, with their files in memory. It ends
with SIGKILL instead of a power loss, so **it tests neither `fsync` nor partitions of a server.**

| Load | Requests | Faults |
|---|---|---|
| Mixed | About 830 databases, with competing writers, moves, flushes, compactions, evictions, deletes and retention changes. Commits have 1 to 400 records per page, and sizes around 12 and 64 KiB. Former owners get requests too. | SIGKILL, SIGTERM, SIGSTOP, power loss, one-way and two-way partitions, erased and damaged local disks, object store errors and stalls |
| Bulk | Two databases write about 80 MB/s to one server, beside six with small commits. | SIGKILL of that server after 2 to 12 s, sometimes with an erased disk |
| Directed, on one machine | 18 databases with moves, deletes and drains. Eight get 6.8 million records per run without a page image, mostly on six pages, and shrink and grow. Two get about 40 commits of 20 to 48 MiB per run. About a fifth of the reads have 33 to 128 pages. | SIGKILL, SIGTERM, SIGSTOP, erased local disks, partitions of the leader from the store, object store errors and latency |

| Commit | Load | Duration | Faults | Requests | Commits | Pages compared | Moves | Deletes | Violations |
|---|---|---|---|---|---|---|---|---|---|
| `65c113b` | Directed | 270 s | 56 | 257,958 | 83,191 | 892,273 | 612 | 258 | 0 |
| `65c113b` | Directed, with rebalancing | 270 s | 51 | 274,659 | 87,451 | 935,988 | 639 | 280 | 0 |
| `4c93d0d` | Mixed, with drains and store latency | 330 s | 117 | 1,339,360 | 314,309 | 2,793,298 | 1,303 | 2,663 | 0 |
| `4c93d0d` | Both, with the faults of mixed and store latency | 300 s | 110 | 1,147,860 | 275,322 | 3,976,215 | 1,071 | 2,195 | 0 |
| `f72ae84` | Mixed, with drains | 300 s | 89 | 1,392,414 | 341,854 | 2,730,791 | 1,503 | 2,272 | 0 |
| `b6bc1ee` | Mixed, with drains | 330 s | 101 | 1,419,880 | 368,823 | 2,882,312 | 1,402 | 2,319 | 0 |
| `b6bc1ee` | Both, with the faults of mixed | 300 s | 83 | 1,284,554 | 336,949 | 4,545,299 | 1,354 | 2,305 | 0 |
| `b6bc1ee` | Bulk | 240 s | 19 | 81,757 | 24,536 | 1,526,130 | 0 | 28 | 0 |
| `b6bc1ee` | Bulk, with controller partitions | 180 s | 20 | 73,338 | 23,206 | 984,925 | 0 | 16 | 0 |

In mixed and bulk runs, store latency is 15 to 300 ms, added to each request of one or both object servers for 14 s of every 30 s.
No process panicked or exited by itself, and the longest SIGTERM took 9.7 s. Each deleted database kept only its tombstone;
the directed runs do not check that.
**The runs of `b6bc1ee` missed the layer map bug that `f72ae84` fixes,** so the check does not show that such bugs are absent.

| Further check | Commit | Result |
|---|---|---|
| Lookups of a recreated name on both controllers, under faults | `65c113b` | No deleted id in 9,941 answers |
| The same after SIGTERM of a leader that gets no response to its resignation | `b6bc1ee` | No deleted id in 6 runs |
| Database lists, and lookups by a deleted id with `requires_lease` | `65c113b` | No deleted database in 9,943 and 18,830 answers |
| The cluster status, while rebalancing is paused and resumed | `65c113b` | No outdated state in 4,593 answers |
| Lookups by a deleted id without `requires_lease` | `65c113b` | 162 of 18,992 answers are the outdated route, which is [a hint](../docs/internals/controller.md#standby). All come from a former leader that is partitioned from the store. |
| P3, with inotify and the request log on one machine | `b6bc1ee` | No file access after any of 300 moves and deletes, and no layer request after a delete |
| SIGTERM during an object store outage | `b6bc1ee` | The servers exit in 13.3 s, and the acknowledged commit is readable afterwards. |
| The checker itself | `65c113b` | It reports all 24 falsified histories. |
| A rollback of the object store to an old copy | `b6bc1ee` | The checker reports it. |
| Old copies of local disks, on one machine | `801a7ab`, not repeated | No violation |
| Flipped bits in 30% of the layer objects | before `1593cd4`, not repeated | `data_corrupt`, and no wrong page |

## A second checker, for `782555b`

Another model that wrote none of the code wrote a new client and checker in Python, with record generation and replay in C. Twelve
client processes each own 56 names and record their requests on one monotonic clock, so no ordering rule needs a clock tolerance.
A response is recorded whenever it arrives, also after its caller has timed out, which keeps the late answers of a paused node.

### Promises and rules

| Promise | Rule |
|---|---|
| P1 | A confirmed durable LSN (status, a new writer, the change feed, the HTTP API) is not below any LSN that an earlier response showed to be durable, reads included. It is the LSN of a commit in the log. Every acknowledged commit is in the log. |
| P2 | Each page has the CRC-32 of the replayed page. No read succeeds beyond the log, before its commit was sent, or beyond the page count. |
| P3 | After a move or a delete is acknowledged, the former server only unlinks the database's files. After a delete, no layer is read or written. |
| P4 | A process exits within 30 s of SIGTERM. No request gets an error that is neither retryable nor explained. |
| Atomic commits and resends | Through P2: `add` and `copy` records are not idempotent, and some acknowledged commits are sent again. A commit after a gap never succeeds. |
| Fencing | A token has one epoch and an epoch one token. Epochs and generations never decrease. No commit sent after a later epoch was opened is acknowledged. `final_lsn` is where the next epoch starts. |
| Deletion | No commit, status, new writer or token succeeds after the acknowledgement. Only the tombstone remains. |
| Catalog reads | No lookup, listing, create, move or update returns a database after its deletion, or an outdated pin. No lookup or listing omits a live one. The rebalancing state and drained servers are current. |
| Retention | `lsn_expired` and `oldest_lsn` need an elapsed retention or an `expire_versions`, and respect holds, within 0.25 s. |
| Versions and the change feed | `find_version` by LSN returns the last commit at or before it. The feed names every changed page. |
| Recovery | Every live database is read in full after the final power loss. |

### The probe detects outdated lookups

Since `265c0a5`, a controller without the lease refuses a lookup by id. The rule for catalog reads therefore has no exception.

| Commit | Machines | Duration | Answers for a deleted id | With the deleted database | Outdated pins |
|---|---|---|---|---|---|
| `37e0345` | 1 | 75 s | 7,986 | 79 | 17 |
| `37e0345` | 10 | 170 s | 64,129 | 619 | 102 |
| `265c0a5` | 1 | 155 s and 105 s | 29,900 | 0 | 0 |
| `782555b` | 1 | 155 s | 18,093 | 0 | 0 |
| `782555b` | 10 | 303 s and 316 s | 245,861 | 0 | 0 |

In the last row, controllers became active 34 times, and 1,883 refusals had a route hint for a deleted database. The runs had 146
commits above 16 MiB, 128,406 successful reads of 33 to 128 pages, and 24,184 shrinks.

### Findings that no rule covers

- **A partitioned former owner serves reads of a deleted database.** 1,757 reads that started after the acknowledgement succeeded, all with
  exact pages, and all while their server could reach neither the store nor a controller. The latest was 2 s after the deletion, which is
  when the client stops sending. A read needs no confirmation, so this follows from the design. At `782555b`, `docs/reference/guarantees.md` says
  without that exception that the answer after a deletion is `database_not_found`.
- **Both object servers ran out of file descriptors** around the end of the 33 s outage, at a limit of 20,000. They logged 167 failed disk
  operations within 8 s and recovered without a restart. The default of 8,192 connections, with up to 6 descriptors each, exceeds that limit.

### What went wrong

All of these were fixed before the runs of `782555b`.

- The checker had no explanation for two correct refusals: a move to a drained server, and a drain of the last active server.
  It now requires a recorded drain for the first, and for the second that server lists within 2 s show each other server as not active.
- A falsified history made the checker crash, because it changed a dictionary while iterating over it.
- The fault schedules of the nodes started up to 5 s apart.

A power loss interrupted two of the 33 SIGTERMs of the final runs, after about 1 s and 9 s, so those have no exit time.

## Safety checks of 0.2.0, first pass

A reviewer who wrote none of the code tried to trigger each documented check on a debug build of `dca4b6c`. About 35 scenarios each ran
their own cluster of real processes on loopback, with data on tmpfs and default timeouts. A Python client, written from the documentation,
compared durable LSNs and sampled pages with its own history. Objects were damaged through the S3 API or as files, partitions were TCP
proxies, and a preloaded library shifted the wall clock of one process. Erasure was checked by searching every object for random bytes.

### What held

| Input | Result |
|---|---|
| A 680 MB commit of 16-byte writes to a server with 2 GiB | It is refused. One of 99 MB is accepted, and a server with 256 MiB replays it in 195 MiB. |
| 30 s of retention, a restart of all nodes, and no request | The overwritten bytes are gone within 40 s. |
| An upload that lands 60 s after a deletion | It is gone within 21 s. |
| The clock of a server, the controller or the store is wrong by 600 s | Nothing expires early. |
| 0.1.0 killed under load, then upgraded, rolled back, upgraded node by node and finalized | None of about 7,100 commits is lost. The old executable is then refused. |
| Removed, truncated, swapped or older layers, cached files, manifests, segments, catalog heads and markers; a lost log bucket | An error names the object, and the state after `cluster recover` matches its report, with the exceptions below. |
| Nodes on a copy or an empty store, a duplicate server id, foreign directories, a recovery with wrong options | They are refused, and the cluster is unharmed. |
| SIGTERM with a suspended store, or with an unread standard error | The server exits after 16 s and 0.5 s. |

### What failed

| Input | Result | Fix |
|---|---|---|
| A manifest from before a compaction | The attach succeeded, and the orphan sweep deleted every real layer. If only an image remained, the durable LSN also fell from 18 to 12. | A sweep deletes nothing while a listed layer is missing, and an image also proves a later commit. |
| A server with a copy of one of two endpoints | It was accepted, and four of six databases became unreadable. | The process marker is in every store. |
| A backup copied over a log that had written one more checkpoint | The durable LSN fell from 5 to 2, and `cluster recover` did not report it. | A sealer checks that the log has every entry of the next checkpoint. |
| Nodes restart while the object server has an empty directory | They formed a new cluster and acknowledged creates. | A server's data directory records its cluster. |
| A failover from a log with a missing pack | Clients were sent to the dead server for good. | The destination repeats its attach for a request, and returns that error. |
| A server's clock is 600 s ahead | Commits were dated 1.5 s ahead. | The time lies within both remote readings. |
| A request through a controller on a copy | The timeout did not name the cause. | It includes the previous refusal. |

The first and third share a cause: the tests replaced one object, in a history without a later compaction or checkpoint, and did not wait for
the next sweep. Refusing every attach with a missing layer was rejected, because one lost layer would then fail all pages of its database.

### Not fixed

- A server that starts on an outdated copy while no controller answers serves that copy to clients that still have its route.

A 680 MB commit that 0.1.0 had acknowledged was still being replayed after 69 s on a saturated machine, within the limit of 2 GiB. The
run ended there.

This pass did not try log servers, frozen disks, TLS, MinIO, defective gateways or power loss.

## Safety checks of 0.2.0, second pass

Another model that wrote none of the code reused the first pass's harness with an optimized build from about `fc7c2d1`, and with data on a
virtual disk. It added a page model with all four record types, and an HTTP gateway that alters, caches, truncates or denies S3 requests.
Other jobs saturated the machine, so the durations are not benchmarks.

### What held

| Input | Result |
|---|---|
| The scenarios of the first pass's fixes | Each is refused, or loses only what `cluster recover` reports. Commit times are within 0.1 s in eight cases of a wrong clock. |
| A 680 MB commit of 16-byte writes that 0.1.0 stored with 8 GiB | A server with 2,048 MiB serves it after 152 s, with a peak of 1,882 MiB. 300 sampled pages are right, and the temporary layers are deleted. |
| 203 streamed commits of 512-byte, 8 KiB and 64 KiB pages, with SIGKILL, SIGTERM, moves, new writers, compaction, resends and shrinks | Each is whole or absent, and none that was acknowledged is lost. 35,447 pages match the model, sparse ones included. |
| 48 rounds of restore, export and verify on those sparse databases | The files match the model. `verify` reports a changed byte in a random page and in the last one. |
| A stream's manifest CAS is delayed or loses its response, during SIGKILL, SIGTERM, a move, a new writer, a commit or a delete | All 12 cases have one outcome, which does not change later. |
| Nine ways to end a stream without a commit | Its bytes are gone from the bucket within 40 s, and within 70 s if it was abandoned. |
| 0.1.0 on the streamed commits and sparse images of a cluster that is not finalized | It reads and compacts them correctly. |
| A gateway denies DELETE or LIST, reports versioning, or caches objects, 404s or listings; a bucket name in the URL | Servers and controllers refuse to start. |
| 140 altered uploads, and 92 listings truncated without a token | No commit is lost, and a delete leaves only the tombstone. |
| `describe`, `reserve_commit`, `find_version`, `read_changes` and a stream on a former owner | None succeeds. |
| 300 flushed commits beside a corrupt image | All succeed. One page fails, and a metric names the object. |
| Another database's layer list; one catalog chunk copied over another | The error names the object. No layer is deleted, and a recovery lists all 902 databases. |
| Eight imports with a write through a shared mapping | Three fail, and five have a consistent state. |
| SQLite readers with `max_lag_ms` and another token or timeout; a cached `pagestore_lsn()` statement | None of 600 reads misses a commit, and the LSN follows each one. |
| `not_modified_since` for a page that a commit in flight adds | `lsn_not_durable`, and then the page |

### What failed

| Input | Result | Fix |
|---|---|---|
| The main bucket is moved and confirmed, and nodes then start with its former name | They were accepted and trimmed the shared log. The durable LSN fell from 6 to 3 without an error. | A confirmed pairing replaces the earlier ones. |
| `db verify --cold` after a bit flip in a page of a layer object | It succeeded in five of five cases. An eviction changes a layer's cache id, but whole pages were looked up by its layer id. The existing test damaged only the summary. | The lookup uses the cache id. |

### What cannot be detected

These cases leave the same objects as a legitimate state, and [docs/operations/recovery.md](../docs/operations/recovery.md#what-cannot-be-detected) now lists them:
a server on an outdated copy without a controller, a controller on an empty store, a tombstone replaced by a manifest whose layers all
exist, and a manifest rolled back over a streamed commit before the next flush or compaction. The last lowered the durable LSN from 2 to 1.

This pass did not try log servers, frozen disks, TLS, MinIO, virtual-hosted endpoints or power loss.

## Safety checks of 0.2.0, third pass

A third model that wrote none of the code reused the harness and the page model, with separate processes and data on a virtual disk.
The cache, pairing, `verify` and flipped pack scenarios ran on `065c6ea` with the fixes below. The others ran on the second pass's last
build, which had both of its fixes. Each scenario took less than 40 s on a saturated machine.

### What held

| Input | Result |
|---|---|
| 6,307 faults in cached files: removed, emptied, truncated, zeroed, shifted by 8 KiB, or replaced wholly or partly by an older file, a sibling or another database's. The server was running, killed or newly attached, with direct and buffered I/O, and at both format levels. | All 221,956 pages match the model, and 149 compactions of those files succeed. The server logs each file that it drops. |
| `db verify --cold` after a move, a move back or a restart, with a flipped, zeroed, truncated, removed or foreign layer object | All 8 cases fail and name the object, and succeed once it is restored. |
| The former names after two moves of the main bucket, or a move of each bucket | They are refused, and no commit is lost. |
| With log servers: a missing or older header, missing or flipped packs, a missing checkpoint, or a rollback of all log objects | `data_corrupt` names the object, and the durable LSN after `cluster recover` matches its report. |
| With log servers: a header is missing, truncated or another log's for 6 s, and is then restored | The log servers keep the segments in all 6 cases, and no commit is lost. |
| Finalization while a 0.1.0 server and a 0.1.0 standby are suspended | It is refused until the server is down. After they resume, a queued commit is refused and both exit. |
| TLS with a wrong host name, another CA, no CA, plaintext or version 1.1 | Each is refused. A server with a wrong certificate is listed as `unreachable`. |
| Reads on three servers during 78 races of a move with a delete | 2,465 pages match, and no read that starts after the deletion succeeds. Only tombstones remain in the bucket. In the run that waited for it, the destination removed its prefetched files within 13 s of the last delete. |

### What failed

| Input | Result | Fix |
|---|---|---|
| The main bucket moves twice, and nodes start with the configuration of the first move, including its `s3_confirm_pairing` | They were accepted and trimmed the shared log. The durable LSN fell from 6 to 3 without an error. | A confirmation id covers the pairings that it replaces, so it is valid once. |
| `cluster recover` after a tombstone is replaced by an older manifest | It reported that the commits of `recovered-<id>` were unaffected. | It says that the database may have been deleted. |

### Not fixed

If the header of a replicated log is lost, `cluster recover` does not use the segments that only the log servers have. It recovered
LSN 3 of 6, and reported the possible loss.

This pass did not try damaged log server journals, frozen disks, TLS to the object store or log servers, expired certificates, MinIO or
power loss. Nobody else has reviewed its two fixes.

## The replicated log and streamed commits on separate machines

Another reviewer who wrote none of the code wrote a Python client from `docs/reference/protocol.md`, and a checker. Debug builds ran on eleven virtual
machines: three servers, four log servers in three zones, two controllers, one object server with a median latency of 10 ms, and the clients.
About 200 databases had competing writers, resends, moves, drains, and deletes with recreation. Commits had up to about 300 MB. Former owners got
requests too. All requests and responses, also late ones, were recorded on one monotonic clock.

The checker derives each log from the recorded epochs and replays it. It checks P1, P2, fencing, deletion, lookups, that no version expires early,
and that the history explains each database request's error unless it is retryable. It reported all eight falsified histories.

Every 7 s, a random scenario combined several faults: the owner and one member's disk; an empty, old, corrupt or truncated journal while only
one other member had the tail; a kill, pause or partition timed for an ensemble change or a seal; an owner that reached only clients and log
servers; delayed header writes; store outages and errors; SIGTERM; or a clock that was wrong by 600 s. All ten nodes lost power together
four times per run, or twice without log servers. The last time, the caches were erased, and every live database was then read in full.

| Commit | Duration | Faults | Destination changes | Requests | Commits | Of these, streams | Pages compared | Longest SIGTERM | Violations |
|---|---|---|---|---|---|---|---|---|---|
| `d7fad5a` | 420 s | 195 | 172 | 1,900,196 | 1,060,978 | 0 | 2,720,874 | 12.6 s | 0 |
| `e4b8918` | 420 s | 166 | 152 | 2,086,431 | 1,038,468 | 15,989 | 3,171,556 | 4.6 s | 0 |
| `e4b8918`, no log servers | 200 s | 55 | 0 | 710,799 | 204,964 | 8,188 | 1,402,172 | 6.1 s | 0 |
| `c9b140a` | 330 s | 161 | 142 | 1,560,449 | 706,332 | 24,826 | 2,425,682 | 5.0 s | 0 |

No process panicked or exited by itself. The last run drew no clock fault. The table omits two kinds of correct refusal that the checker
reported: 52 moves to a drained server in the first run, for which it then got a rule, and 1,546 commits in the second, whose parts the
client had interleaved with those of other commits.

| Directed check on `e4b8918` | Result |
|---|---|
| The store is unreachable for 70 s | 108,014 small commits are acknowledged, each within 1 s, and no stream is. |
| A power loss, with one journal erased and another truncated | `data_corrupt` names both. After `cluster recover`, up to 128 pages of each of 158 databases match a prefix of its log. The report names all 52 that lost commits. |
| Three streams without a part, on a server with 6 GiB | **They blocked every other stream for 60 s,** also after their writers were fenced. At `c9b140a`, 30 block none. A client that keeps sending parts still keeps its memory. |

A former owner also serves exact reads of a deleted database directly after a suspension, which `docs/reference/guarantees.md` now says. A review of the
owner, sealer and member code against the model's rules found no deviation that affects safety.

The check does not cover P3, P5, leaks, listings, holds, the change feed, TLS, tokens, mixed releases, memory snapshots, a failed `fdatasync` or a
full disk. Its power loss keeps direct writes, so it does not show that a log server waits for `fdatasync`.

### Changed fault tests

The reviewer compared the existing tests of `d72b700` with those of `c9b140a`, and read `265c0a5`. These had become weaker:

| Test | Change | State |
|---|---|---|
| Stuck tasks, and a client that never reads | They covered only a release without a read period, which moves now have. | They cover both. |
| `idle_server_learns_from_a_heartbeat_that_it_is_fenced` | A test of another mechanism replaced it. | Both exist. |
| The simulation's leak check | With late uploads, every leak had 550 s instead of 150 s. | Only orphaned layers have. |
| `idle_databases_and_connections_retain_little_memory` | It excluded the cache, which hid a regression. | It counts the cache again. |
| `a_commit_that_exceeds_the_memory_budget_throttles_only_large_commits` | Small commits may add 202,000 bytes instead of 30,000, and the refused commit is larger. | Unchanged: a large commit is now charged separately, and the bound is the budget plus 1%. |
| `a_prefetched_destination_reads_nothing_from_object_storage` | A second prefetch after the move would hide an attach that drops the files. | Unchanged |

## Branches, backups, tokens and the cache of page versions

A reviewer who wrote none of this code listed the promises of `docs/` for the changes from `9446b10` to `a9bbc92`, read the code for ways to break them, and tried
those on real processes on one machine. The last load run and the second SQLite run used `e92c769`, on which the first five faults no longer reproduce.

### What held

Six clients, written from `docs/reference/protocol.md`, each kept a model of a family of databases. They sent all five record kinds, shrinks and streamed commits, overwrote
small databases many times a second, and set retentions of 1 to 4 s. In between they flushed, compacted, evicted, moved, renamed and purged. A second thread read current and
past LSNs, and pages above the page count. Layers had from 64 KiB to the default size. Five of seven runs killed, paused, erased and restarted nodes.

| Promise | Check | Result |
|---|---|---|
| P1 and P2, also across a branch point, a rewind, an undelete and a restore | 290,751 commits, 4,717 streams, 1,133 branches, 930 rewind requests, 462 undeletes, 124 restores and 86 faults | All 8,732,044 pages matched. |
| A revoked token stays refused | After every operation of those runs | None was accepted. |
| Layers are removed with their last reference | Four runs purged everything at their end. In the other three, errors of the client left databases. | No layer was left after 18 s. |
| Expired data is erased | Eight combinations of branch, undelete, purge and restore, with a retention of 20 s | Within 264 s |
| An import without a commit is removed | One was abandoned. | After 11 minutes |
| SQLite transactions are atomic and read the latest commit | Four processes, 52,863 transfers, and 68 moves, kills and pauses | No lost, repeated or stale transaction |
| Log servers bridge an outage, and erase trimmed segments | The store was paused for 80 s. Then all other nodes were killed, and one journal was erased. | All 38,448 commits were durable, and no journal had the first one 45 s later. |
| An older manifest is an error | It was put back after a branch, a rename, a revocation and a flush. | Each was detected, and `cluster recover` rebuilt it. |
| A server on a copy of the store, and a controller on an empty one, give no answer | The server with and without a controller and its disk | `unavailable` |

### What failed

Reading found all six, and the random runs found none. Each has a regression test. Only the first fix was reviewed by someone other than its author.

| Fault | Cause | Fix |
|---|---|---|
| After a rewind and another `CREATE TABLE`, an idle SQLite connection read and deleted the rows of a different table. | A reused schema cookie was detected only by the root page of the schema table. | The whole table is hashed. |
| A token without history got the content of earlier commits from `read_changes` and `reserve_commit`. | The filter kept every field that it did not name, and so the new `records`. | It names every field. |
| `restore --database` after a failed restore of its family reported success, and published a corrupt database. | A layer's name was its index among the unshared layers, and an upload with that name and size was reused. | The index is among all layers of the database. |
| A repeated purge by name erased an earlier database of that name in its grace period. | A name selected a deleted database if no live one had it. | That requires the id. |
| After a revocation and the loss of the catalog, every new token was refused as revoked. | A recovery copied no counter between the catalog and the manifests. | Each is rebuilt with the maximum of both. |
| A branch or a rename failed while only the controller could not reach a busy owner. This was reproduced on the simulated network. | Unlike moves and deletions, they did not count as blocked requests. | They do. |

### Changed fault tests

| Test | Change | State |
|---|---|---|
| A deletion during a move, a controller crash or a partition | They became purges, so the default deletion had no such test. | Both kinds are tested. The process fault runner still only purges. |
| `excess_reads_are_refused_promptly_and_delay_no_other_database_of_the_connection` | The light read could wait 20 rounds instead of 4. | It is 4 again. |
| `retry_budget_hides_rare_refusals_and_does_not_multiply_frequent_ones` | An exact request count became an upper bound. | Accepted: the client now refuses reads itself, and the rest of the test needs the retries. |
| `drains_during_mass_deletion_fill_the_new_servers` | The limit on moves has another formula. | Accepted: new servers are now filled, and every server must end within 5% of the mean. |

The other changes follow new signatures or new kinds of objects, or are stricter.

### Not fixed or not covered

- The change feed lists the pages of whole files. So a token without history can learn page numbers, but no content, of earlier commits in the same file.
- An undeleted database gets its first manifest copy shortly after its attach. If its manifest is lost before that, `cluster recover` reports that it cannot rebuild it.
- The check had no power loss, network partition between processes, clock fault, TLS or mixed releases.
