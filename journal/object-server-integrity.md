# Torn, damaged and missing files in the object server

## Problem

Release 0.1.0 lost data in three ways.

- Recovery checked a possibly torn file with a CRC-32C. Every envelope ends with its own CRC-32C, so all envelopes have the same one.
  A reused file with a new header and the former content passed, and the valid previous version was deleted.
- The last acknowledged write could not be told from an interrupted one. A truncated file was removed without a report, and so was any
  file that had become empty.
- On an empty directory the server accepted log segments, so commits were acknowledged into a store that was about to disappear.

## A second checksum

| Option | Result |
|---|---|
| Header version 2 | It could be written only after finalization, and the server would have to follow the format level of each bucket. |
| Bytes 512 to 4,095 of the first block | 0.1.0 ignores them, but they are not written atomically with the header's sector. |
| Zero a file before it is reused | A second write and sync, which is what reuse avoids. |
| **The last 8 bytes of the key field** | Chosen. They are in the sector, under its checksum, and 0.1.0 ignores them. Keys above 448 bytes get no CRC-64; pagestore has none. |

A file of 0.1.0 whose CRC is that constant cannot be verified. If the previous version still has its header, the write was not
acknowledged, and recovery keeps the previous version.

## Knowing what was acknowledged

Only the last option was built.

| Option | Result |
|---|---|
| A sequence number below which all writes are complete | It detects truncation, but not a file that is empty or gone. |
| Also a count of the objects | It cannot name the object, so the whole store would have to refuse to start. |
| Trust an unsynced record if the boot id is unchanged | Wrong after a volume snapshot, or any loss of unsynced writes without a reboot. |
| **A copy of each header in an inventory file** | Chosen. Damage is confined to its key and has a name. |

A PUT adds one buffered write of 512 bytes and no sync. A batch of deletes adds one sync, because a stale entry would report a deleted
object as damaged. The effect on latency was not measured. 0.1.0 deletes without updating the inventory, but it truncates the lock file
when it starts, so an empty lock file discards the inventory.

A damaged object is served short or empty, and not as status 500. Clients retry a 500 forever, whereas a failed checksum becomes
`data_corrupt` with the key, and the recovery commands can then treat it like any other damage.

In 491 SIGKILLs under 8 concurrent writers and deleters (11,118 acknowledged requests), with 0.1.0 as every seventh process, each key
kept an allowed value and no damage was reported. The new server found no torn file in that run, so only the unit tests cover those.

## A wrong directory

Refusing keys under `logs/` until a marker exists would break copying a backup in alphabetical order. It would also fail as soon as a
starting controller created a new cluster there. So each request names its cluster instead, and the last write sequence number that its
sender has seen, which detects an older copy too. An idle node has seen nothing that the copy lacks, so one node's evidence makes the
server refuse all nodes for 5 s. The price is that a node from before a deliberate restore blocks the store until it is restarted.
