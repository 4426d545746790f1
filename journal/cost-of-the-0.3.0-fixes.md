# What the fixes of 0.3.0 cost in latency

Three cases are slower than in 0.2.0, with ranges that do not overlap. Each figure is the median of three shortened runs.

| Case | 0.2.0 | With the fixes | Likeliest cause |
|---|---|---|---|
| SQLite: open, `SELECT` and close, p50 | 0.75 ms | 1.28 ms | [A round trip in each open](bugs/sqlite-rename-after-open.md) |
| One client's commit on an object server on the disk, p50 and p99 | 0.80 and 1.53 ms | 1.06 and 2.25 ms | [A second `fdatasync` in each PUT](bugs/lost-last-write.md) |
| SQLite: one-row `UPDATE`, p50 | 1.06 ms | 1.20 ms | Not determined |

SQLite's `SELECT` was 10% slower at p50 and 18% at p99, with overlapping ranges. For commits on log servers, and for the reference load's p99 of reads and
commits, the new medians are within the ranges of 0.2.0. The runs time all fixes together, so the causes come from the fixes' designs, not from a measurement.

## Method

Release builds of 951ac0a (0.2.0, "before") and 94731ea (54 commits later, "after") ran alternately, starting with 951ac0a: three runs each, with no warm-up.
The machine was a separate, idle virtual machine with 32 AMD EPYC vCPUs, on a host with other tenants. Each build ran its own generator and nodes.
One run took 62 to 67 s and consisted of these steps:

```sh
target/release/pagestore bench workloads/replicated-log/one-client.toml --object-store-dir /dev/shm --report r1.json
target/release/pagestore bench workloads/roofline/commit-latency.toml --report r2.json
target/release/pagestore dev --data-dir dev --port 0 --log-servers 3 --object-store-latency-ms 30   # during the SQLite cases only
target/release/pagestore bench workloads/reference-resident.toml --object-store-dir /dev/shm --duration-s 25 --report r3.json
```

The reference load was shortened from 60 s to 25 s, so none of its runs counts as a pass. The two commit workloads passed every time. No run had a violation.

The SQLite cases ran in Python's `sqlite3` module, with the extension's default settings, the admin token and autocommit. The table `t(id INTEGER PRIMARY KEY, n, v)`
had 20,000 rows, with 100 random bytes in `v`. Each case ran 2,000 times in sequence, with `id` = 7,919 × i mod 20,000: `SELECT n FROM t WHERE id = ?`, then
`UPDATE t SET n = n + 1 WHERE id = ?`, then that `SELECT` on a new connection while the first stayed open. This is not `scripts/measure-sqlite`, so the figures
are not comparable with those in [the manual](../docs/performance.md).

## Every run

The ratio is the median after over the median before. It is bold if the median after is outside the range before, which three runs also produce by chance.
The machine's speed varied: the small commits of 0.2.0 became 19 to 24% slower at p50 from its first run to its third, and its first run of the reference load
had several times the read p99 of the others. These runs therefore cannot resolve a change of 10 to 20%, such as that of the read streams' p99.

### Commits on log servers

| Figure | Before: runs 1, 2, 3 | After: runs 1, 2, 3 | Ratio |
|---|---|---|---|
| p50, ms | 0.684, 0.724, 0.816 | 0.797, 0.717, 0.745 | 1.03 |
| p99, ms | 0.968, 1.018, 1.225 | 1.107, 1.022, 1.096 | 1.08 |
| p99.9, ms | 1.34, 1.35, 1.51 | 1.39, 1.23, 1.28 | **0.95** |
| Commits in 8 s | 4784, 4696, 4440 | 4523, 4694, 4634 | 0.99 |
| Server CPU per commit, µs | 276, 311, 367 | 354, 322, 324 | 1.04 |

### Commits on an object server on the disk

| Figure | Before: runs 1, 2, 3 | After: runs 1, 2, 3 | Ratio |
|---|---|---|---|
| p50, ms | 0.701, 0.800, 0.869 | 1.172, 0.997, 1.056 | **1.32** |
| p99, ms | 1.43, 1.53, 1.78 | 2.61, 1.97, 2.25 | **1.47** |
| p99.9, ms | 2.87, 3.49, 3.80 | 4.43, 3.99, 4.14 | **1.19** |
| Commits in 6 s | 3501, 3337, 3186 | 2743, 2996, 2876 | **0.86** |
| Server CPU per commit, µs | 340, 369, 414 | 467, 401, 435 | **1.18** |

### SQLite

| Figure | Before: runs 1, 2, 3 | After: runs 1, 2, 3 | Ratio |
|---|---|---|---|
| `SELECT`, p50, ms | 0.303, 0.311, 0.339 | 0.361, 0.343, 0.336 | **1.10** |
| The same, p99 | 0.530, 0.554, 0.619 | 0.653, 0.663, 0.610 | **1.18** |
| `UPDATE`, p50, ms | 0.988, 1.058, 1.113 | 1.338, 1.185, 1.204 | **1.14** |
| The same, p99 | 1.385, 1.546, 1.615 | 1.931, 1.678, 1.734 | **1.12** |
| Open, `SELECT` and close, p50, ms | 0.705, 0.751, 0.881 | 1.210, 1.290, 1.280 | **1.70** |
| The same, p99 | 1.046, 1.067, 1.325 | 1.750, 1.757, 1.954 | **1.65** |

### Reference load

| Figure | Before: runs 1, 2, 3 | After: runs 1, 2, 3 | Ratio |
|---|---|---|---|
| All reads, p50, ms | 0.1045, 0.1006, 0.1026 | 0.1049, 0.1078, 0.1003 | **1.02** |
| The same, p99 | 2.759, 0.590, 0.493 | 0.716, 0.659, 0.407 | 1.12 |
| The same, p99.9 | 8.55, 24.59, 2.22 | 8.28, 16.30, 1.15 | 0.97 |
| All commits, p50, ms | 16.36, 15.81, 15.88 | 16.10, 15.96, 15.86 | 1.01 |
| The same, p99 | 34.12, 33.05, 32.56 | 33.06, 32.80, 31.80 | 0.99 |
| The same, p99.9 | 43.4, 72.1, 56.1 | 54.3, 70.9, 39.3 | 0.97 |
| `medium_commits`, p50, ms | 6.86, 6.65, 6.65 | 6.76, 6.70, 6.65 | 1.01 |
| `busy_commits`, p50, ms | 18.11, 17.29, 17.39 | 17.70, 17.44, 17.37 | 1.00 |
| `large_reads`, p99 from 3 s, ms | 1.584, 0.375, 0.349 | 0.536, 0.434, 0.328 | 1.16 |
| The same, p99.9 | 7.03, 1.33, 0.96 | 4.38, 1.33, 0.84 | 1.00 |
| The same, p99 of the worst second | 5.77, 1.34, 0.69 | 2.16, 0.98, 0.45 | 0.73 |
| `medium_reads`, p99 from 3 s, ms | 1.790, 0.412, 0.388 | 0.586, 0.484, 0.366 | 1.17 |
| `small_reads`, p99 from 3 s, ms | 1.701, 0.429, 0.402 | 0.602, 0.504, 0.388 | 1.17 |
| The same, worst database | 3.603, 0.681, 0.504 | 1.012, 0.748, 0.487 | 1.10 |
| `history_reads`, p99 from 3 s, ms | 1.545, 0.425, 0.400 | 0.566, 0.477, 0.360 | 1.12 |
| `busy_reads`, p99 from 3 s, ms | 3.860, 0.543, 0.542 | 0.623, 0.583, 0.473 | 1.07 |
| `busy_history_reads`, p99 from 3 s, ms | 3.691, 0.593, 0.538 | 0.693, 0.602, 0.467 | 1.02 |
| `medium_commits`, p99 from 3 s, ms | 13.19, 10.77, 10.75 | 12.63, 10.92, 10.81 | 1.01 |
| `busy_commits`, p99 from 3 s, ms | 34.98, 32.55, 31.44 | 34.12, 32.44, 32.12 | 1.00 |
| Longest pause of a move, ms | 33.9, 24.5, 19.3 | 21.0, 27.0, 27.2 | 1.10 |
| Longest delete, ms | 59.4, 49.0, 49.7 | 70.7, 53.8, 53.8 | 1.08 |
| Longest create, ms | 60.4, 50.1, 51.5 | 69.7, 59.9, 56.2 | 1.16 |
| Object store requests/s | 1116, 1159, 1164 | 1167, 1161, 1180 | **1.01** |
| Server CPU per operation, µs | 44.8, 35.2, 35.7 | 37.8, 36.0, 35.7 | 1.01 |
| Steal time, s | 2.50, 1.38, 0.80 | 1.51, 1.19, 0.40 | 0.86 |

Both commits missed the 12 ms limit on the p99 of `medium_commits` in their first run. That run of 0.2.0 also missed eight of the nine limits on reads.

## Fixes on these paths

| Path | Added work |
|---|---|
| Every commit | [An XXH3 pass](bugs/different-commit-acknowledged-as-resend.md) and [a capacity check](bugs/requests-in-outage-exceed-memory.md) |
| Reads | [A comparison with the lease, and a clock read per socket write](bugs/former-owner-serves-indefinitely.md); [two checks if the read is queued](bugs/revoked-token-queued-reads.md) |
| Connections | [An atomic load per turn](bugs/legal-requests-exceed-memory.md) |
| Object store requests | [A semaphore](bugs/store-connections-exhaust-descriptors.md) and [a byte counter](bugs/transfers-fence-server.md) |
| Log in object storage | [A second `fdatasync` per PUT of the object server, and up to four watermark PUTs a second](bugs/lost-last-write.md) |
| Attach, and so each move | [One more PUT, for which the first commit waits](bugs/older-manifest-hides-logged-commits.md) |
| Create | One more sequential PUT, for the copy of the manifest |
| Writers with a large backlog | [A second connection](bugs/reads-queued-in-the-client.md) |
| SQLite | [A round trip per open](bugs/sqlite-rename-after-open.md); lists of the connection's databases [at each lock](bugs/sqlite-unobserved-local-database.md) and [each commit](bugs/sqlite-stored-commit-reported-as-failed.md) |

## Not measured

- Any fix by itself. Commits after 94731ea have [their own section](#later-fixes-de01b1a-to-9c42fd7).
- The last 35 s of the reference load, which include the move of a busy database. Its objects were on tmpfs, so it does not show the second `fdatasync` under load.
- `reference-disk`, cold reads, peak read and ingest rates, failovers, restarts and TLS.
- Third-party stores, with their [identity checks](bugs/one-endpoint-returns-empty.md) and [upload digests](bugs/altered-upload-accepted.md).
- The [checks of database tokens](bugs/revoked-token-commits.md) by themselves, and the [pacing during a long compaction](bugs/long-image-stops-commits.md).
- SQLite with several writers, [large commits](bugs/sqlite-write-lock-starvation.md), snapshot holds, `max_lag_ms`, or [an in-memory main database](bugs/sqlite-replaced-authorizer.md).

## Later fixes: de01b1a to 9c42fd7

Two cases are more than 1.3 times slower with ranges that do not overlap, each by the time of one store round trip: the first read of a cold database with log
servers, and a version hold or its release. A move with log servers takes one more too. The likeliest causes are
[the manifest copy in an attach](bugs/older-manifest-hides-logged-commits.md) and [fencing numbers](bugs/retransmitted-request.md); no fix was timed by itself.

Release builds ran alternately on an otherwise idle machine of the kind above, each with its own generator and nodes. Cells have the median and the range of the
runs, in ms unless noted. The reference load, the commits of one client and SQLite ran as above. No workload had a violation. The other cases were:

- **Cold:** `workloads/roofline/cold-reads.toml`, with its objects on tmpfs and 20 ms of store latency. The variant with three log servers ran for 4 s, without the scan.
- **Moves:** the Rust client on the `dev` cluster above, with a database of 256 pages. Each of 15 moves was followed by a read and a commit. Another 15 ran beside a loop of reads.
- **Hold and stream:** 25 calls of `hold_version` on that database, each followed by its release, and then the example `stream_commit` with 131,072 pages.

The first series had three runs each:

| Figure | de01b1a | 072974e | Ratio |
|---|---|---|---|
| Reference: reads, p50 | 0.104 (0.0924–0.113) | 0.0983 (0.0952–0.103) | 0.94 |
| The same, p99 | 1.26 (0.940–2.34) | 0.491 (0.427–0.592) | 0.39 |
| The same, p99.9 | 6.11 (4.30–10.2) | 5.45 (4.16–6.83) | 0.89 |
| Reference: `large_reads`, p99.9 from 3 s | 1.73 (1.63–7.38) | 2.54 (1.12–4.73) | 1.47 |
| Reference: commits, p50 | 16.1 (16.1–16.1) | 15.7 (15.7–15.9) | 0.98 |
| The same, p99 | 35.3 (33.8–289) | 33.6 (31.7–34.8) | 0.95 |
| The same, p99.9 | 111 (46.8–510) | 97.1 (82.4–136) | 0.87 |
| One client, object server on the disk, p50 | 1.06 (0.923–1.18) | 0.985 (0.979–1.27) | 0.93 |
| The same, p99 | 2.21 (1.82–2.46) | 1.94 (1.92–2.64) | 0.88 |
| One client, log servers, p50 | 0.786 (0.767–0.811) | 0.781 (0.725–0.832) | 0.99 |
| The same, p99 | 1.15 (1.11–1.16) | 1.17 (1.05–1.29) | 1.02 |
| Cold: first read without log servers, p50 | 43.8 (43.3–44.3) | 42.9 (42.8–43.9) | 0.98 |
| The same, p99 | 111 (108–111) | 108 (107–110) | 0.97 |
| Cold: scan, 16 pages, p99 | 0.237 (0.203–0.260) | 0.220 (0.183–0.222) | 0.93 |

Two runs of each commit held all limits of the shortened reference load that had samples.

The second series had four runs each. Its cases also ran in the first series, whose ratios are in the last column.

| Figure | de01b1a | 9c42fd7 | Ratio | Ratio of 072974e |
|---|---|---|---|---|
| Cold: first read with log servers, p50 | 43.5 (43.0–44.1) | 64.1 (63.9–64.6) | 1.47 | 1.45 |
| The same, p99 | 114 (109–127) | 138 (130–152) | 1.21 | 1.09 |
| SQLite `SELECT`, p50 | 0.348 (0.344–0.378) | 0.355 (0.323–0.365) | 1.02 | 1.04 |
| SQLite `UPDATE`, p50 | 1.20 (1.13–1.25) | 1.13 (1.07–1.20) | 0.94 | 1.24 |
| SQLite open, `SELECT` and close, p50 | 1.27 (1.13–1.49) | 1.21 (1.19–1.24) | 0.95 | 1.16 |
| Move, p50 | 353 (351–355) | 383 (381–385) | 1.08 | 1.09 |
| First read after a move, p50 | 0.488 (0.424–0.593) | 0.463 (0.424–0.496) | 0.95 | 0.91 |
| First commit after a move, p50 | 1.05 (0.980–1.19) | 0.996 (0.893–1.15) | 0.95 | 1.06 |
| Longest read during a move, p50 | 0.783 (0.624–0.908) | 0.764 (0.734–1.03) | 0.97 | 1.30 |
| Streamed commit of 1 GiB, s | 4.0 (3.9–4.1) | 4.0 (3.6–4.2) | 1.00 | 1.08 |
| Version hold, p50 | 64.1 (63.9–64.3) | 96.2 (95.7–96.5) | 1.50 | 1.51 |

Not measured: commits after 9c42fd7, the first table's cases after 072974e, the last 35 s of the reference load, reads from the local disk, peak rates,
concurrent streams, overload, failovers and TLS.

## Later fixes: 5beb0d6 to 92a6322

The pauses of `read-only-failover` are longer, with ranges that do not overlap: by 0.4 s for the median database and by 0.5 s for the worst. The likeliest cause is
[the refusal of late cold reads](cold-caches.md); no fix was timed by itself. The ranges are also disjoint for the reference load's read p99 and longest pause of a move,
for the cold scan's p50 and read count, and, by 1%, for the p99 of `first_reads`. Three runs each also produce disjoint ranges by chance.

Release builds ran alternately on an otherwise idle machine of the kind above, starting with 5beb0d6: three runs each, with no warm-up and with all objects on tmpfs.
Each run consisted of `read-only-failover`, `reference-resident` for 25 s, `roofline/cold-reads` and `replicated-log/one-client`. None of these had a violation.
Cells have the median and the range, in ms unless noted.

| Figure | 5beb0d6 | 92a6322 | Ratio |
|---|---|---|---|
| Failover: median pause | 2567 (2488–2663) | 2984 (2920–3235) | 1.16 |
| Failover: worst pause | 3646 (3275–3723) | 4143 (4106–4427) | 1.14 |
| Reference: reads, p50 | 0.085 (0.085–0.087) | 0.089 (0.086–0.098) | 1.05 |
| The same, p99 | 0.327 (0.317–0.342) | 0.417 (0.384–1.04) | 1.28 |
| The same, p99.9 | 4.50 (0.844–32.0) | 32.0 (4.60–112) | 7.1 |
| Reference: commits, p50 | 15.4 (15.3–15.6) | 15.6 (15.5–15.9) | 1.01 |
| The same, p99 | 32.3 (30.0–33.9) | 33.2 (32.6–37.2) | 1.03 |
| Reference: longest pause of a move | 16.8 (16.0–20.3) | 25.2 (22.1–34.5) | 1.50 |
| Reference: server CPU per operation, µs | 33.1 (32.7–41.0) | 33.8 (33.3–35.8) | 1.02 |
| Cold: `first_reads`, p99 | 86.3 (86.2–86.3) | 87.2 (86.5–87.2) | 1.01 |
| Cold: scan, 16 pages, p50 | 0.099 (0.098–0.102) | 0.104 (0.104–0.117) | 1.05 |
| The same, p99 | 0.182 (0.180–0.205) | 0.217 (0.204–0.222) | 1.19 |
| The same, reads in 6 s | 31406 (30923–32326) | 29679 (28501–30099) | 0.95 |
| One client, log servers, p50 | 0.690 (0.640–0.706) | 0.699 (0.693–0.709) | 1.01 |
| The same, p99 | 0.972 (0.948–1.01) | 1.00 (0.981–1.02) | 1.03 |

Every run of both commits missed the failover's limit of 1,600 ms. The reference load held all limits that had samples, except the p99 of `medium_commits` in the first run of 5beb0d6.

Each run of 92a6322 ended with `refusals/reference-disk`, at its full rate for 60 s. **In the second run, the kernel killed `server-0` during the initial load, because it
exceeded its 2,048 MiB.** The cause was not determined. The other two:

| Figure | Run 1 | Run 3 |
|---|---|---|
| Timeouts and other violations | 0 | 0 |
| Longest read, ms | 1273 | 2009 |
| Longest commit, ms | 550 | 2472 |
| Refused reads | 79,604 | 425,751 |
| Refused commits | 30,542 | 115,333 |
| Limits of 2,000 ms that held | 12 of 12 | 10 of 12 |

Not measured: commits after 92a6322, including 02f17a7, which serves late cold reads again; a failover with log servers, and so the seal's additional PUT; start-up;
the last 35 s of the reference load; the disk workload on 5beb0d6; SQLite and TLS.

## The watermark: 83a833b to 0f23911

Without log servers, a small commit takes twice as long, because it [waits for the watermark](bugs/lost-last-write.md). `reference-resident` now misses its limit of 12 ms on those
commits in every run. Its other 15 thresholds held in all three runs, and no run had a violation.

Release builds ran alternately on an otherwise idle machine of the kind above, starting with 83a833b: three runs each of the full `reference-resident`, with its objects on tmpfs
and its 5 ms of store latency. Cells have the median and the range, in ms.

| Figure | 83a833b | 0f23911 | Ratio |
|---|---|---|---|
| `medium_commits`, p50 | 6.61 (6.60–6.82) | 13.0 (12.9–13.1) | 1.97 |
| The same, p99 | 10.9 (10.9–13.2) | 17.1 (16.9–17.4) | 1.57 |
| `large_reads`, p50 | 0.091 (0.090–0.094) | 0.091 (0.079–0.093) | 1.00 |
| The same, p99 | 0.400 (0.370–0.425) | 0.339 (0.283–0.469) | 0.85 |
| `small_reads`, p99 | 0.453 (0.412–0.537) | 0.405 (0.328–0.493) | 0.89 |

`replicated-log/one-client` and `roofline/commit-latency` passed in every run of both commits.

## Later fixes: 92a6322 to b7eb7ae

This range includes the watermark, the later changes of SQLite's commit and lock requests, and the comparison of a cached page with zeros in each read. Commits without log servers
are slower by the watermark's round trip. The ranges of the other figures below overlap. The method is that of the first section, with `SELECT` and `UPDATE` only.
No run had a violation. Cells have the median and the range of three alternating runs, in ms.

| Figure | 92a6322 | b7eb7ae | Ratio |
|---|---|---|---|
| SQLite `SELECT`, p50 | 0.330 (0.271–0.332) | 0.348 (0.315–0.356) | 1.05 |
| SQLite `UPDATE` with log servers, p50 | 1.09 (0.941–1.17) | 1.13 (1.11–1.21) | 1.04 |
| The same, p99 | 1.55 (1.34–1.87) | 1.63 (1.57–1.79) | 1.05 |
| Reference: `large_reads`, p50 | 0.094 (0.093–0.103) | 0.091 (0.091–0.095) | 0.97 |
| The same, p99 | 2.71 (2.23–115) | 0.750 (0.381–3.96) | 0.28 |
| Reference: `medium_commits`, p50 | 6.75 (6.65–6.82) | 13.2 (13.1–13.2) | 1.96 |
| Reference: `busy_commits`, p50 | 17.8 (17.4–17.9) | 23.8 (23.6–24.0) | 1.34 |

Not measured: the token permit of `finish_stream`, peak ingest rates, and the sentinel checks on third-party stores.
