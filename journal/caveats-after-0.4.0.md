# The manual's caveats and contradictions after 0.4.0

A model listed the promises of the manual of 0.4.0. It found 17 contradictions, and 25 groups of caveats that admit a wrong result. For each caveat, the question was whether a safe default can remove it.
Models checked them against the code. Those that are not marked as fixed were checked by reading only.

## Contradictions

Fourteen were errors of the text, and the manual now states what the code does. In one of them, the stronger statement had been the promise: reads continue only for the first 3 s of a failover, which is a known issue.
The other three were bugs. A chain of tombstones no longer delays other purges. A final flush can still wait behind stuck ones, and an open SQLite connection still fails after a rename; both are known issues.

## SQLite, the clients and transfers

| Caveat | Outcome |
|---|---|
| Plain drivers miss a failed commit in a reset. | Fixed for Python's `sqlite3`, for cursors and blobs, unless the cursor lives until the interpreter exits. For other drivers, the ignored result is SQLite's only report, as on a local file, and a VFS can only fail the next transaction. The Django `factory` and the Node.js recipe stay necessary, since only a driver knows where the program ends a transaction that SQLite has rolled back. |
| An imported row that gets `SQLITE_BUSY` is only printed. | Fixed earlier: a script exits with 1 and stores no row. A violated constraint is only printed, as on a local file. |
| `PRAGMA rekey` returns `ok` after a failure. | Fixed earlier. The result of the C function `sqlite3_rekey` is SQLCipher's own, so there the extension refuses later writes. |
| A commit can become durable after `SQLITE_IOERR_FSYNC`, and a resubmission applies records twice. | No fix exists: a lost request and a lost acknowledgement look alike, so a call with a timeout must have an unknown outcome. It has its own error. The clients' own resends apply once, and a second `submit` is a new commit, which cannot be told from an intended one. |
| `with Pool()` kills workers with their commits, and a failure at exit is only printed. | The wait at exit no longer gives up on a backlog that makes progress. The rest stays: those commits were never acknowledged, and a killed process cannot wait. Python discards exceptions of finalizers. Forcing an exit status would also fail programs that drop a fenced writer on purpose. A `with` block raises. |
| A repeated rewind undoes later commits, and a repeated relative time is later. | No safe default exists: a second command is indistinguishable from an intended second rewind, or an intended later time. `--expected-lsn` states the intent. A rewind deletes no history, so another one undoes it. |
| After a swap of names, old handles and a SQLite lock holder commit to the former database. | A handle is bound to an id, and the manual promises that it survives a rename. Failing it only at a swap needs a lookup for each commit. The manual's procedure deletes the former database, which fails every handle. The lock holder's transaction began before the rename and has read that database, so it is ordered before the swap. |
| Without `expected_epoch`, a former primary fences its successor. | No default exists: a restart of the only primary must fence its earlier process, and only the supervisor can tell that from a deposed one. No acknowledged commit is lost either way. |
| A fenced engine can answer from its cache. | That answer passes through no call of the client, so the client cannot prevent it. `check_epoch` excludes it at one request per transaction, which the SQLite extension makes by default. |
| An LSN can be reused after a restore, and clients must restart after a recovery. | `read_changes` and the SQLite extension compare the writer epoch by default, and former writers are fenced. A cache that an engine keys by LSN alone is outside the client. Skipping the lost LSNs is impossible, since the restored store does not know them. |
| `sqlite3_serialize` before 3.55 returns zeros for an unread page. | The default is safe: the extension copies the database first, and fails the call. Only a build of SQLite without unwind tables, within a transaction or with `immutable=1`, escapes. There its pragma cannot be told from the application's `PRAGMA page_count`, which would then download the database. |
| `verify` may answer from caches, and usage counters fall after a crash. | `verify` checks what clients get, with a read token. `--cold` evicts the cache of a live database and needs the admin token, so it cannot be the default. Exact counters would need a store write for each read ([details](limit-usage-counters-after-crash.md)). |

## Volumes

| Caveat | Outcome |
|---|---|
| "the last instance to start wins" | No wrong result. The start fences its predecessor, which can commit nothing more, and waits for its lease. A start that refused instead could not tell a live predecessor from a partitioned one, so no machine could take over. It stays as advice against two automatic restarts. |
| A plain `sync` from outside the command | Fixed earlier where the kernel passes it on (Linux 6.18, root, a loop device). Elsewhere the kernel sends no request, so no file system can act ([details](volume-limits.md)). It is a limit in the guarantees, with an expected failure. |
| A copy runs the original's `archive_command` and subscriptions | Fixed. Its first start turns off archiving, logical replication workers, and a standby's streaming and archive cleanup, in `postgresql.auto.conf` ([details](bugs/volume-copy-used-the-archive-of-its-original.md)). What the database's own jobs and foreign tables do, and MariaDB's replication, stay the operator's, and the guide says so. |
| A fenced volume runs for up to 1 s, or 10 s if partitioned | No stale answer. A successor and a rewind change no file before the predecessor has ended or its lease has run out (11 s), which the model `volume_lease` checks. The exceptions, a suspended machine and the kernel's cache in outside processes, have no fix, and are limits in the guarantees. |

## Storage and recovery

| Caveat | Outcome |
|---|---|
| Wrong zones can lose commits. | No process can observe which machines fail together. |
| A log server's directory must not be restored from a backup, and one double failure gives no error. | A return of the last 2 s leaves no evidence ([the attempt](limit-two-log-server-failures.md)). One such disk loses nothing. |
| A lost pack loses up to an hour of commits. | Fixed: the default is two minutes again. |
| Some older stores and some damage go undetected. | Each listed case leaves the objects that a crash could have left. The weaker rules of 0.3.0 are that release's. |
| An accepted store loses what it lacks, and the command asks only on a terminal. | The command has no other purpose, and no node runs it by itself. Without it, the nodes wait. |
| A recovery treats what it cannot see as lost. | It destroys nothing: it reports the loss, and keeps the discarded objects below `replaced/`. |
| The start-up check cannot find every fault, Amazon S3 is not tested, and the object server keeps one copy. | These are assumptions about the store, which the guarantees state. |
| `backup verify` of 0.3.0 reports a later backup as corrupt. | That is a fault of a released program, and the message names the format version. |

## Backups, tokens and erasure

| Caveat | Outcome |
|---|---|
| An old backup keeps only its last version | Stays. The backup itself keeps every version, and a second restore with `--keep-history` gets them. Restoring with an unlimited retention by default would silently end the erasure of that database's history. |
| Status 200 with `failures` | Stays. The command exits with 1 and Python raises. Another status would break programs that read the documented report, and make retrying clients repeat a backup that has succeeded for all other databases. |
| `create` does not repair earlier backups | Stays. A finished backup is immutable, `verify` reports the damage, and a restore checks every file, so no wrong data results. |
| Copying a live bucket | Stays. It is another tool's copy; a missing layer is reported as `data_corrupt`, not served wrongly. |
| A token reads history by default | Stays. Reading past versions is the documented right of a read token, and holds, replicas and the change feed of a restarted consumer need it. `--exclude-history` exists. Deleted rows in current pages are the engine's content, which the server cannot interpret. |
| No default retention | Stays. Any finite default would delete versions that users of earlier releases rely on, and deletion cannot be undone. The cluster default is one setting. |
| `tenant-1` covers `tenant-12` | Stays. The prefix is an explicit argument with no default. Requiring a separator breaks documented use for names such as `tenant1`; refusing only a final digit would fail at random for hexadecimal ids. |
| Offline guesses of the admin token | Stays. It follows from tokens that nodes verify locally. `generate admin-token` and `dev` make random ones; a slow key derivation would invalidate every issued token and still not protect a weak one. |
| Cached pages and 30 s on a partitioned owner | Cached pages have [no fix](limit-revocation-without-communication.md). The 30 s were wrongly judged to have none, and [are fixed](former-owner-leases.md). |
| The systemd unit needs a restart | Stays. The unit passes root-only files as credentials, which systemd 251 cannot refresh; reading the originals needs a group that the operator creates. The rotation steps wait for the reload message, so they cannot be finished by mistake. Not tried here: there is no systemd. |
| A branch's shared files keep the parent's data | Stays by design, and is bounded: the purge names the branches, and their retention or `db compact` erases it ([details](limit-erasure-of-shared-files-and-backups.md)). Erasing at the purge would copy the parent once per branch. A new randomized test checks that a branch keeps no unreadable byte after its retention. |
| Backups are not encrypted and keep purged databases; past versions keep the old key | Stay. Encryption needs key management (a feature), a backup that a purge changed would not protect against a mistaken purge, and the server has no key to re-encrypt with. |
| Stored data and TMPDIR are not encrypted | Stays; a feature with key management ([details](limit-admin-token-and-encryption.md)). |
| An overwrite on ZFS erases nothing | No fix exists in a process; the file system decides where blocks go. |
| A purge in the first second of versioning deletes its database | No wrong result remains: the call fails with `permission_denied`, so it never reports an erasure. A check before the deletion would leave the same race, only shorter. |
