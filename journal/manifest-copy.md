# A copy of the manifest

## Problem

Two faults had one cause: the manifest was the only record of which layers count.

- A streamed commit is in no log. If the store put back the manifest from before it, the next owner took the commit's provisional layers
  for those of an unfinished stream, and deleted them.
- `cluster recover` could rebuild a manifest only if every flush and merge had written one file, which means a database of about 32 MiB.

## Options

| Option | Cost | Outcome |
|---|---|---|
| A marker entry in the commit log for each streamed commit | A new entry format | Rejected. The manifest covers the entry at once, so it is trimmed within seconds, and a released database has no log. It does nothing for a rebuild. |
| Every file states its pages and LSNs, and recovery searches for an exact cover | No request | Rejected on paper. That a flush had no record for a partition is known only from its neighbors, which merges delete. Nothing shows how far garbage collection has come, so the only safe `oldest_lsn` is that of the newest image, which discards history. |
| A copy with every manifest write | A third PUT per flush, and a round trip in every move and attach | Rejected for its cost. |
| A copy before each deletion and each streamed commit; the last file of a flush names its run | One PUT per DELETE request, in the background | Chosen. |

The chosen rule gives a short proof. Nothing is deleted until a copy lacks it, so the newest copy's layers exist, and so does every later flush. Recovery appends those
flushes and ignores merges and images. The key has the version, so the listing that every attach already makes exposes an older manifest without a further request.

By the request counts in `docs/operations/sizing.md`, three flushes and a compaction now take 9 PUTs instead of 8. That was calculated, not measured.

## What failed

- A copy between the CAS and the acknowledgement is not enough. If the owner stops in between, the next one acknowledges the resend. An attach
  that finds a provisional commit table therefore stores the copy too.
- The first rebuild validated only the layers in the manifest itself, and so refused every copy with a layer list. The test with a crash after each of 24 commits found it.
