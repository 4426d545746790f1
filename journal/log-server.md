# The log server

## Problem

A commit that waits for a store like Amazon S3 took 76 ms at the median and 161 ms or more at p99. Three disks with a quorum of two can
do it in 0.5 and 0.9 ms, as a bare C program shows. The log server has to stay near that, and must never let a sealer cut off a commit.

## Members know no epochs

The first design kept one replica per log and ensemble epoch, and deleted a replica when the header showed a higher epoch. That needs
the epoch on disk before `Open` returns, and copies the tail to all three members at each change. But one owner writes each position
once, so all copies of a position are equal whatever their epoch. A replica is now keyed by the log alone and is deleted only by trim or
seal, which follow within seconds anyway. The model finds no violation in that. It does find one if a member deletes a log because the
header does not name it: the header that names it may be in flight.

Likewise, a fence could wait for the appends that are being synced. It is simpler never to acknowledge them, and a stuck disk then
cannot delay the answer.

## The header is the only authority

A copy of the bucket has the same cluster id and usually the same token, so neither can authorize a fence. The member reads the header
from its own store instead. That costs a failover one more store round trip, and removes the trim message altogether.

## Journal

| Option | Result |
|---|---|
| Appending to files | The bare program has a p99 of 0.97 to 2.8 ms, against 0.65 to 1.04 ms when it overwrites with direct I/O |
| A network thread and a disk thread | Not built: it adds two wake-ups per commit |
| One thread for everything | Not built: a confirmation would wait for `fdatasync` |
| One thread for appends and their disk writes, and one for the rest | Chosen: p99 0.96 to 1.02 ms at 5,000/s, beside 0.81 to 0.88 ms for the bare program |

An index entry per segment would take about 1 GB after ten minutes of store outage at 75,000 segments/s. The index has ranges per file
and log instead, and a read scans one file.

## Telling damage from a torn write

A chain of sequence numbers through the files would report damage to data that is long trimmed, and would have to tell stale batches
from new ones. The check is logical instead. A log's segments are synced in order, so any gap above the header's trim position is damage.
A watermark, written four times a second, extends that to the last segments. Stale batches are true segments, so they need no treatment.

An old copy of a whole disk is consistent in itself, and two of them would have truncated a log silently. Each log server therefore
publishes its state version in object storage every 5 s, for 0.2 PUT/s. The same object has its address, because the address in a log
header is useless after a restart on another port or machine.

## Placement

With no spare in a free zone, the choice is between two members in one zone and a dead third member. The first looks healthier, but
lets one zone acknowledge a commit alone. The controller keeps the dead member.

## What failed

- The fault runner's first run ended log servers after a failed write. The process took the end of the journal task for a panic. The
  simulated tests had passed, because they do not run the process's main loop.
- A connection is not read while its log waits for the disk, so it does not notice that its peer has gone. On a stuck disk, an owner's
  reconnects would have used up the connection limit and locked out sealers. `Open` is now refused in that state.

## The last batch

The watermark left the last 250 ms uncovered: damage there looked like a torn write, and two such disks truncated a log.

| Option | Assessment |
|---|---|
| A second write that marks each batch as synced | It doubles the latency if the acknowledgement waits for it, and only shortens the window otherwise. |
| Report every invalid last batch | A power loss tears batches on several members at once, so an operator would be needed after it. |
| A checksum per sector | Chosen. A torn batch consists of valid sectors, and a damaged one does not. It costs 0.8% of the space. |

Blank sectors are not zeros, so that zeroing is damage too. Both state files list a file before it is written, so that its removal is noticed, and
so that damage to a file with only trimmed segments stays harmless.

Inode numbers or birth times would expose some restored copies, but would also condemn a directory that was merely moved. Instead, the controller
keeps the state version of the last heartbeat, which works during a store outage, and the record in the store is written every 2 s.

## Erasure

Clearing each file before its reuse would double the writes. A file is instead overwritten once it has held a trimmed segment for 30 s, and under load
most are reused completely before that. One log that cannot be sealed would have retained the segments of all others in its files, so its own are copied away.

## Power loss on six machines

`fault-runner load` ran for 180 s against six virtual machines: three log servers, two page servers, and one with the controller
and the object server. All six lost power together five times, and the three log servers once. In three of these, one log server's journal was also
erased, zeroed or truncated. Exactly those three reported lost data, and the check found no violation in 126,008 commits. That power loss drops unsynced buffered writes but keeps direct ones, so only
the simulated disk tests that a log server waits for `fdatasync`.
