# Rare flushes of small databases

The deferral [was removed](bugs/lost-pack-cost-an-hour.md) after 0.4.0. The rewrite of packs from an age of 90 s remains.

## Problem

Every changed database flushed after one to two minutes. For 2,000 databases with one commit a minute, that was about 34 PUT/s, although the log's checkpoints already had those commits in object storage.

## Decision

At its deadline, an open layer of up to 256 KiB gets another one to two minutes, up to an age of 30 to 60 minutes. A shorter retention lowers that age, because only flushed commits can expire.
One long deadline would have needed a hook in every change of the retention. The time of a flush is already arbitrary in the protocol model, so the model is unchanged.

The budget for open layers is unchanged too, and with it the most that a shutdown flushes or a failover replays. The usual amount grows from about one minute of commits to about 23. Inherited entries are never deferred.

Two kinds of covered data had relied on the old interval for their erasure:

| Data | Rule |
|---|---|
| Covered runs in a pack with another database's uncovered ones. Under 256 KiB of them were never rewritten. | A pack with any covered run is rewritten from an age of 90 s. |
| Covered commits in one run with a later commit | A layer that opens before the previous one is flushed is not deferred. |

A review found three more things that had relied on it:

| Finding | Change |
|---|---|
| Commits of a store outage are charged to its memory until their flush, so a second outage within the hour had less. | A layer with such a commit is not deferred. |
| A flush repairs a corrupt pack, and a separate log bucket may be less durable than the main one. | Nothing is deferred while a merge has found a pack corrupt, or with a log bucket. |
| One lost checkpoint made `cluster recover` discard every unflushed commit of its server, now up to an hour. | The command reads the indexes of the packs instead. Its first version [misordered their runs](bugs/pack-scan-misorders-runs.md). |

A lost pack still costs its databases up to an hour of commits, if their server ends before a merge finds the damage. That is the price of the design.

## Measurements

These are of 2,000 databases with one commit of 300 bytes a minute and no retention. The real controller, servers and three log servers run in simulated time, on a store with 20 to 60 ms.

```sh
PAGESTORE_DATABASE_COUNT=2000 PAGESTORE_MINUTE_COUNT=135 cargo test -p pagestore-controller --test cluster rare_flushes -- --nocapture
```

| PUT/s of the server | Deltas | Manifests | Checkpoints | Headers | Packs | Total | Target |
|---|---|---|---|---|---|---|---|
| Minutes 30 to 165 | 0.84 | 0.89 | 0.47 | 0.47 | 0.63 | 3.3 | 4 |

A retention of 10 minutes would need a calculated 12, and each erasure period adds the rewrite of every database.

| | Flushes within 2 minutes | All databases unflushed for 26 minutes |
|---|---|---|
| From a crash until every database has committed and been read | 1.78 s | 1.70 s |
| Shutdown | | 0.86 s |

The expectation was a longer failover. But merges keep the number of packs logarithmic, and the survivor reads them through shared windows. Simulated time has no CPU time and no bandwidth, so it omits the replay of about 20 MB.
The largest replay is unchanged, since the budget for open layers is.
