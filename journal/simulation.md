# Deterministic simulation

## Problem

Shutdown, moves and failover fail in rare orders of events. Process-level fault tests reach few of them and cannot repeat
one.

## Choices

- **One runtime for all processes.** A runtime per process, as in turmoil, gives real crashes and pauses, but tokio does not
  expose its next timer, so the runtimes must be stepped in fixed ticks. I did not build it: a run lasts 30 simulated
  seconds on average, which is 30,000 ticks per process. With one paused runtime, idle time is free. The price is that a killed
  process's tasks are only cut off, and a paused one's timers still fire.
- **`--cfg tokio_unstable`.** Biased `select!` and ordered maps are not enough: `watch` spreads its receivers over eight
  `Notify` values with tokio's own generator. With `rng_seed`, 2,600 seeds run twice gave equal digests.
- **Checks at each reply, not a search of the history.** Only a writer that knows its epoch can submit, so the durable log is
  always a prefix of one known sequence.
- **A random subset of faults per seed**, so that kills do not keep every run from reaching deep compaction states.

The profile is flat (no function above 4%), at about 0.1 s of CPU time per seed.

## Does it detect anything?

The first 2,300 seeds passed, which proved nothing. I removed one protection at a time and ran seeds 0 to 999.

| Removed protection | Failing seeds, first version | With split-brain and 40 s stuck tasks |
|---|---|---|
| Wait for durability before the acknowledgement | 213 | 255 |
| Confirm ownership before reporting an LSN | **0** | 5 |
| Stop at a seal | 13 | 7 |
| Final freeze | 535 | 532 |
| Replay writer epochs | 122 | 110 |
| Cover log entries only after the manifest CAS | 1 | 2 |
| Delete layers only after the manifest CAS | 315 | 301 |
| Sweep no later generation | 1 | 7 |
| Delete segments only after the header CAS | 20 | 34 |
| Keep pending packs | 488 | 457 |
| Cancel maintenance and close the gate | 807 | 804 |
| Timeout of the final flush | **0** | 4 |
| Write seal objects | 231 | 202 |

A stale owner was nearly unobservable, because its next log write fenced it; the split-brain fault stalls those writes. No
fault lasted 30 s, so no shutdown could. Five of the rows fail in under 1% of the seeds, so the 48 seeds of the test suite
are a smoke test: run thousands after a change to a protocol.

## What it found

No lost commit or wrong page.

1. Garbage collection dropped an expired empty delta from between two recent deltas. Their merge then panicked on the gap
   in the commit tables, which ends compaction for that attachment. It appeared once, on a later commit than the 100,100
   seeds that had passed.
2. Log objects that landed after the only trim of their log stayed forever (2% of seeds).
3. The recovery flush of an attach that lost the race has the winner's generation, which the sweep skipped.
4. A retried layer PUT could land after the layer's deletion.
5. Shutdown could cancel a manifest update after its upload without setting `may_have_orphans`.
6. An attach that lost to a late release left its replayed layer behind (seed 259095, one of 100,000).

Two of 100,100 seeds failed through the harness: the final verification read 40 pages with a 1 s request timeout, no memory
cache and a 32 KiB disk. It now uses the client's default timeout. They did show that the uncached pages of one request
share few of their store round trips.

A model that did not make that change compared the two versions. The pages and versions that are read, their comparison with the
reference and the 180 s limit of the check are the same, and the clients that run during the faults keep the scenario's timeout of
1 to 30 s. So the check of correctness is as strict as before. One implicit condition is gone: that a single request for every
page completes within the scenario's timeout. No document promises that, and `docs/guides/client.md` has the 30 s default.

## Long runs

| Commit | Seeds | Result |
|---|---|---|
| An earlier one | 0 to 100,099 | No broken promise, in 2 minutes on 104 AMD EPYC cores: 31.8 million commits, 10.4 million verified reads, 1.4 million moves, 88,000 deletions and 1.2 million faults |
| f2ee69f | 200,000 to 299,999 | No broken promise. One seed leaked a layer object, and passes since fa58c6a. |
| 055a3f9 | 30,000 seeds | Passed |
| 1593cd4 | 10,000 others | Passed |
| b6bc1ee | 500,000 to 509,999 | Seed 505433 broke an invariant of the layer map, which [could return a wrong page](layer-map-and-compaction.md#boundaries-that-are-not-stored). |
| f72ae84 | 500,000 to 589,999 | Passed |

## Misplaced writes, late uploads and default settings

The first version flipped bits but never put valid data in the wrong place, and checked leaks only with a sweep delay of 45 s. Using the
default delay alone found nothing in 3,000 seeds. Uploads that land up to 100 s late, a check of the cache disks, and the profile `damage`
found these faults:

| Fault in the product | Seeds |
|---|---|
| A delete or a move that damage blocks gave the client only timeouts. | about 1 in 40 |
| A late upload of a deleted database stayed forever. | 1 in 600 |
| After a damaged layer, commits stayed throttled for a compaction that could not succeed. There were two causes. | about 1 in 1,000 |
| A cache directory was forgotten after a failed rename, or after a failed listing, and outlived its database. | 1 in 1,500; 1 in 3,000 |
| A timed-out upload of the final flush landed after the successor had deleted that layer. | 1 in 2,500 |
| An attach took a lost layer for one that had been compacted away, and was retried forever. | 1 in 3,000 |

A wrong guess: the first runs of `damage` lost commits. Two stale writes in a row had copied a manifest to another database and back,
which is a rollback and not a misplaced write. A damaged object is now never the source of another fault.

Store damage is a profile of its own, because its checker has to accept some errors. In the other profiles every error still needs an
explanation, including after lost and misdirected writes to the cache disk.

## The lease of a partitioned server

No partition outlasted the lease of 30 s, so the profile `partition` adds one. Its first version checked too little: with overlapping partitions, and operators that also moved and flushed,
none of 8 seeds noticed a lease of 60 s. With one partition, only deletions and a request timeout of 3 s, 20 of 40 seeds notice it. With the real lease, 300 seeds pass.

## Erased markers and prefix tokens

The check for leaks compared object names, so it could not see purged content in a shared log. The random data of each record is unique already, so its first 8 bytes serve as a marker, and no commit had to change.

- The first version also searched the cache disks, and failed for a former owner's spare directory. No promise covers the expired data there, so it searches objects and journals.
- After a clock jump, commits can be dated in the future, and a retention of 1 s expires nothing. Those runs use `expire_versions`.
- Layers get 60 s instead of 45, which is the documented start of the sweeps.
- It found [a suspension that became a long hold](bugs/suspension-becomes-an-undelete-hold.md), and [a late second pass of a purge](bugs/late-upload-outlived-the-erasure-deadline.md).

The profile `tokens` found no fault in the handling of tokens in its first runs. Its two kinds of failure were the checker's: a revocation of a prefix token also ends database tokens, and its repetition is refused once the token is removed.
