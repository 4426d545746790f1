# Splitting the attachment

## Problem

`Attachment` had 33 fields and 205 methods in 29 files, and each method could use each field. It could not be built without a writable commit log, so a
server that only follows a database could not have reused its reads. Ingest, streamed commits and the replay of an attach each had their own code for
advancing the log, so a cache of the layer map would have needed three hooks.

The file and cache code imported nothing from the attachment, but the attachment and the engine used the fields of its caches. Inside it, layers, stores and the
disk cache imported each other.

The split was to change no behavior, and to add no lock, allocation or dynamic dispatch to a read or a commit.

## Components

Only the chosen options were built.

| Option | Verdict |
|---|---|
| Move the `impl Attachment` blocks into directories | The first step only. It made every field visible to the whole crate. |
| Components inside one allocation, whose tasks hold `Arc<Attachment>` | It saves memory, but each component that spawns a task must name the attachment, so the cycles stay. |
| One `Arc` per component, which holds the components below it | Chosen. The fields of a type list its dependencies. |
| Keep the public methods of `Attachment`, and forward them | Used during the migration, then deleted. A caller's `attachment.view` shows that it needs no owner. |

Three calls go upward: a failure abandons the attachment, a full memory layer starts a flush, and new files start maintenance. They are boxed closures with a weak
reference to the attachment. A channel would need a task per idle database, and polling by housekeeping would delay each flush by up to a second.

`CommitWriter`, `CommitStreams`, `ResendChecker` and `Backpressure` still share `AdmissionState`, which is private to `ingest`. One lock must order commits, epochs and
streams, and a lock per type would add locks to each commit.

## The view

| Question | Decision |
|---|---|
| Who may apply an entry? | `LogApplier`, of which a view has one. `&mut self` replaces a lock: the owner keeps it under the mutex that it had already, and a replay owns it. |
| One call, or two? | `apply_entry`, then `publish_entries`. The owner must publish under its admission lock, or a shutdown could refuse a commit that is already visible. A replay publishes once. An index of the layer map can be updated before the LSN rises. |
| When are waiting reads woken? | When the result of `publish_entries` is dropped, so the owner first unlocks and acknowledges. |
| Do streamed commits pass through it? | Yes, as `FlushedCommit`, although the map has their files already. Every change of the durable LSN has one path. |
| What does a gap do? | It is an error that changes nothing. A replay reports it as possible damage. The owner has checked it at admission, so it panics and attaches again. |

## The layer store

The disk cache now sees a layer only through the trait `EvictableLayer`, which only eviction, delayed writes and the reuse of files call. A type parameter would have spread to
`FileServices`, `LayerStore` and all their users.

Two things stay wider than they could be. `StorageConfig` and the counters are in `layer-store`, although some fields concern only the engine: the memory pool divides by the same
limits. `ObjectTracker` has public fields, because garbage collection and manifest updates change several of them under one lock.

## Cost

By `size_of`, with the headers of the `Arc`s, the fixed structures of an attachment grew from 1,704 bytes (with the view already separate) to 2,864 in 17 allocations, without the
compactor's. A read follows a pointer to the view and one to the limits. Latency was not measured.

## Checking that nothing changed

The simulation is deterministic, so a refactoring must reproduce its event counts exactly. We compared them for 16 seeds of each of six profiles, before and after the view, the other
components and the layer store.

The first comparison differed in 1 of 96 seeds, while the storage and simulation tests passed. The view now exists before the replay, so it took the page count from before the replay
for its first sample of the overwrite rate. That rate selects a caching policy. With `start_sampling` after the replay, all three comparisons were equal.

A unit test of the view found a second mistake. `apply_entry` checked a large commit for a gap, but that commit had been indexed earlier, where the memory layer asserts the same
condition. `index_commit` now checks first.
