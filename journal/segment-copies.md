# A copy of each segment instead of a watermark

## Problem

The [watermark](bugs/lost-last-write.md) must follow its segment, so a commit without log servers took two store round trips. The small commits of `reference-resident` went from a p99 of 11 ms to 17.

## Decision

The owner writes a copy concurrently, and acknowledges after both writes. A concurrent watermark does not work, because an ordinary crash can leave it without its segment.
A copy can be left alone too, but it has the content: the sealer creates the segment from it, which is the request that the owner had sent. A lost segment is therefore repaired, and not only reported.

The number of PUTs stays at two per segment, and their bytes double. Packs are not copied, because a segment proves them. Level 3 keeps the watermarks, since release 0.3.0 would neither read nor erase copies.

The model has three segments, lost objects and two sealers. Each of its seven mutations gives a counterexample.
It also shows the limit: if the last segment and its copy are both lost, a seal takes their position, and only the next read of the header fences the owner. Watermarks have the same limit.
On a simulated store, a serial commit takes one round trip. The latency of the reference workloads has not been measured with the copies.

## Copies in `cluster recover`

The command first sealed every hole, which hid the copy at that position and discarded acknowledged commits that the store still had. It now restores missing segments before it seals.
It skips the positions from a sealed header's `end`, because a fenced owner can store a copy at the position of the seal.

It also reads the segments above a seal, and so can keep commits that were never acknowledged. That breaks no promise: a commit without an answer may become durable, an inherited log is cut at the first entry of a later owner,
and a new epoch fences the writer. Ignoring those segments would lose data, because an interrupted salvage leaves seals in holes below acknowledged segments.

## A seal that failed forever

With the new timing, one seeded history could never be sealed. A merge copies runs, and a flush can cover one of them meanwhile. The merged run still had the covered run's bounds, so the next checkpoint
listed an epoch that the previous one had dropped. A sealer that came between that checkpoint and its header took it for the proof of an outdated header. A merged run now has the bounds of its remaining sources.
