# Catalog damage, recovery and finalization

## Problem

Release 0.1.0 took a missing `catalog/head` for a new cluster and accepted any valid chunk in any position: one chunk copied over another
made 253 of 800 databases vanish. Names exist only in the catalog, so nothing could rebuild it. A lost log bucket stopped every node
although all flushed data was intact.

## Proving that the head is the latest

A checksum in the head settles the chunks. The head has no parent, so the evidence must be elsewhere. These were compared on paper:

| Option | Cost | Why not |
|---|---|---|
| Compare with the manifests at every takeover | One LIST per 1,000 databases, and one GET per tombstone | Tombstones are kept forever: 31 million a year at one delete a second. It also restores no name. |
| The term in the cluster marker | One CAS per takeover | Misses an older head of the same term, which is nearly every older head. |
| One name object per database | A PUT and a DELETE per database, and a backfill | Restores names only, and every new field needs its own handling. |
| **A copy of each changed head and of each chunk** | One background PUT per batch of changes; two LISTs at a cold start | Chosen. The key of the copy has the version, so a listing is the proof, and the copy restores every field. |

The copies have their own top-level prefix, so that removing `catalog/` does not take them along. That prefix sorts before `catalog/`,
so a copy of a live bucket in key order never has a backup that is newer than its head.

Version 1 data has no backup and no checksums. It gets the first option, limited to 2,048 manifests. Refusing two chunks with equal bytes
would be cheaper, but pausing and resuming rebalancing often enough produces such chunks legitimately.

A running leader could repair a damaged head from memory. It waits instead: a store that is briefly on an empty disk would otherwise get a
second catalog.

## Dry runs

A read-only variant of every step would have been a second implementation, and an open log cannot be read without sealing it. The dry
run is instead the real code on a bucket handle that keeps writes in memory. The sweep asserts that both give the same findings.

## Rebuilding a manifest

The first idea was to take the union of all records in all layers. It is not provable: an image omits zero pages and does not state its
page range, and a delta without a commit table states neither its LSN range nor how many siblings it has. The rebuild is therefore limited
to databases whose runs are single files. Putting the descriptor and the run's file count into each layer would lift that limit.

## Order of a finalization

Raising the marker first leaves a window in which an old server registers after the check that all are new. Making the check and the
requirement one catalog transaction closes it. That transaction also changes the head's format version, which is the only thing that an old
standby controller reads, and so is the only way to fence it.
