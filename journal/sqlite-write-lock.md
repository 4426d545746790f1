# The SQLite write lock and its round trips

## Problem

An `UPDATE` took three round trips: the snapshot, the reservation and the commit. After another process's commit it took a fourth
for the epoch, and one for each changed page. Waiting writers polled through SQLite's busy handler, which sleeps for up to 100 ms and
favors the last holder. A move dropped the lock, and 20 moves under three writers failed 11 transactions.

## Decisions

| Change | Gain by itself |
|---|---|
| The running statement predicts a write at the `SHARED` lock, so the snapshot and the lock are one request. | 1 round trip per write |
| A grant opens the epoch. | 1 round trip after another writer |
| The cached pages that a commit has changed are fetched together. | up to 15 round trips after another writer |
| A process remembers the id and the server of a name. | 2 round trips per connection, and the controller |

`requests.rs` in the SQLite tests counts them at a proxy.

- **The VFS calls the busy handler itself** while its request waits in the server's queue, and its `xSleep` returns as soon as the
  lock is granted. Returning `SQLITE_BUSY` and keeping the position would be simpler, but SQLite never tells a VFS that it has given
  up, so the abandoned request would get the lock.
- **A statement that is not read-only does not always write.** `CREATE TABLE IF NOT EXISTS` claims to, and `INSERT INTO temp.t SELECT`
  only reads the main database. The prediction therefore also uses the first keyword and the list of databases.
- **The next holder's epoch is opened when the commit is admitted**, not when it is durable, so the two log writes of a handoff
  overlap. In three alternating runs, eight writers made 276, 158 and 172 commits/s before, and 391, 280 and 133 after. That was a debug
  build at a load average of 45, so the gain is within the noise. In each run, the writers' counts differed by at most 2.
- **A move hands the reservation to the destination** before the release, and only if it is held. A grace period after each attach
  would delay every first write. Waiting for the holder would let a client delay a move. A field in the manifest would need a new
  format.

## Not built

- **Read leases** would remove the round trip of a read transaction. They are safe only if a commit waits for every lease to be revoked
  or to expire, so one paused reader would stall all writers, and a failover would depend on clocks. Nothing else does.
  [A later entry](sqlite-latency.md) examines them again.
- **Locking early for a transaction that read and then wrote last time** would avoid `SQLITE_BUSY_SNAPSHOT`, but a reader would
  block writers, which WAL mode promises not to do.
