# Rare flushes of small databases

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

## Measurements

These are PUTs per second of 2,000 databases with one commit of 300 bytes a minute, over four simulated hours without log servers. The log's segments are omitted.

```sh
PAGESTORE_DATABASE_COUNT=2000 cargo test -p pagestore-storage --test engine a_commit_per_minute -- --nocapture
```

| Deltas | Manifests | Checkpoints | Headers | Packs |
|---|---|---|---|---|
| 0.82 | 0.96 | 0.20 | 0.20 | 0.28 |

With log servers there are no segments, and a checkpoint every 2 s instead of every 5. That gives a calculated 3.5 PUT/s. A retention of 10 minutes would need about 12.
The failover time with such layers has not been measured.
