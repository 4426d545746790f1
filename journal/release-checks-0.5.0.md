# The checks of release 0.5.0

All ran on one machine with 32 CPUs, side by side, at a load average of 40 to 230. None found a lost commit or a wrong page, except on a MinIO without its required settings.

The last three changes of the programs came after c2dc4310: two [charges for uncached reads](bugs/concurrent-block-fetches-were-not-charged.md), 3dd1c530 and 61e5973e, and then an [accepted error at the start](bugs/concurrent-growth-of-the-descriptor-table.md), which only CI has run.

| Check | Code | Result |
|---|---|---|
| Recorded loads under faults: default settings and small layers, each with and without log servers; MinIO; SQLite transfers | c2dc4310, 3dd1c530, 61e5973e | 17 of 18 pass. On MinIO, 61e5973e showed [a backup's wrong error](bugs/backup-through-an-older-copy-reports-damage.md). |
| A recorded load through an upgrade from 0.4.0, a rollback and a second upgrade | The same three | Two pass. In the third, the check for leaks found the layers of an import. A controller's restart had interrupted one restore, which the load never resumed. Such an import is kept for a repetition. Its id was not matched to that restore. |
| The same stages with SQLite, PostgreSQL, tokens and backups of both releases | The same three | Pass |
| The data of all four earlier releases, and the backups of the three that have them | The release, in CI | Pass |
| The testers' scripts of earlier bugs | 61e5973e | 390 of 403 pass. See below. |
| Simulation, 5,000 fresh seeds of each of 11 profiles | 61e5973e | 2 of 55,000 fail. See below. `partition` and `realistic` ran only in CI. |
| [Soak](soak.md#the-run-before-release-050), 35 minutes | c2dc4310 | Every check holds. |
| `cargo install --git`, and a wheel built from a Git URL | 3dd1c530 | The demo passes with both, and the Python example with the wheel. |
| [Four workloads against 0.4.0](cost-of-the-fixes-after-0.4.0.md#seventh-measurement) | 6236882e | No timeout or violation. Only `reference-disk` was repeated with 3dd1c530, and none with 61e5973e. |

## The scripts of earlier bugs

| Failures | Diagnosis |
|---|---|
| 3 | Known issues: SQLCipher after a failed read, a fallback in a store outage, and expired data in a damaged layer. |
| 6 | They run MinIO without its two required settings. With those, they pass on c2dc4310. |
| 3 | They need a memory limit of 64 MiB, the former order of an upgrade, or the former writer of the default limits. Adapted copies pass on c2dc4310, but the first two then equal their controls. |
| 1 | It steps the wall clock by two minutes at a time, which counts as a pause and suspends the expiry. In real time it passes on 89abd9c3, with the data erased after 270 s of the 960 s allowed. |

Two earlier runs of all scripts had these further failures:

- On 89abd9c3, one found a crash of SQLite below a VFS shim, which is fixed. Another got a retryable error while the controller's lease had lapsed, and does not retry.
- In each run, one called `cluster init` before its controller listened.
- On 3dd1c530, two exceeded their time limits (5.1 s of 3 s, and 13.1 s of 10 s) at a load average near 200. They passed in the two other runs. That the load was the cause is not proven.

## The simulation

The seeds were 98000000 to 98004999.

| Seed | Failure | Diagnosis |
|---|---|---|
| `recovery` 98002276 | "the former name is opened" | By the trace, an error of the check: another database had been created with that name 3 ms earlier. The check now compares the id. |
| `backups` 98003657 | A pack has expired data 45 s after a compaction. | The compaction wrote nothing to the log, because [the hold of an undelete](bugs/unlimited-retention-repeats-the-undelete-minute.md) had been extended. That was found and fixed after the release. |

A review by another model left these checks looser than necessary:

- A segment that is damaged together with its copy excuses the unflushed commits of every database.
- The wait for a hold's end includes the clock jumps of all hosts.
- A blocked drain may name any damaged object of a log or the catalog.
- A purge's deadline is bounded from the start of the check, not from the deletion.

All four were tightened after the release, and 500 seeds of `damage`, 700 of `recovery` and 400 of `branching` passed with that:

| Check | Now |
|---|---|
| A lost segment and copy | They excuse only the commits from that position on, in a log that is not sealed and has no later proof of that position. |
| A hold's end | It may be late only by the largest difference between the clocks of servers, controllers and the store. |
| A blocked drain | It must name an object of that database, or of a log that its manifest lists. |
| A purge's deadline | It counts from the return of that database's deletion. |
