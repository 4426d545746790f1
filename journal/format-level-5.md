# Format level 5, and the end of the level 3 encoders

## Problem

Several planned changes need new stored data: the record of former owners, a standby in the manifest, lazily loaded layer lists. Release 0.5.0 had added its fields without a level, so 0.4.0 dropped them, and each
needed a row in the manual about what breaks then. Meanwhile the code still wrote level 3 for rolling upgrades from 0.3.0: a design review counted 22 `is_finalized` branches in 18 files, two positional encoders and a second way
to make a commit durable. With a level 5, each of those places would have had three cases.

`Manifest` had 37 flat fields, and `try_attach` had 204 lines that mixed its decisions with store requests. The takeover by a standby must change both.

## Decisions

| Question | Option | Result |
|---|---|---|
| How many levels | One per change | A cluster would pass through levels that no release has, and each needs its own fence and test. |
| | One per release | Chosen. A change checks `get_format_level() >= FormatLevel::V5`, and adds a row to [Format versions](../docs/internals/format-versions.md#what-level-5-adds). |
| The check | `is_finalized()`, which compared with the latest level | Its meaning moves with each release. Raising `LATEST` would have switched off followers, segment copies and inherited logs in every cluster of level 4. It is deleted. |
| Rolling upgrades | From levels 3 and 4 | It keeps the encoders, the per-commit watermarks and a third release in CI. |
| | From level 4 only | Chosen. A stopped cluster of level 3 is migrated at its start, by the code that already did that for levels 1 and 2. A running one is refused, and nothing is written. |
| The stored form of the split manifest | Nested parts | Release 0.5.0 cannot read it, so level 4 would need a second encoder again. |
| | `#[serde(flatten)]` | It changes the order of the fields, and buffers every value while it decodes. Not built. |
| | A flat `StoredFields` with two conversions | Chosen. It costs one clone of the manifest per encoding. A fixture from the encoder of 0.5.0, with every field set, checks the bytes. |

The manifest now has `owner`, `layers`, `settings` and `handover`. A standby belongs in `owner`, which an attach replaces as a whole. The page ranges of layer lists belong in `layers`.
`plan_attach` derives the next manifest from the previous one without I/O or a clock, so a promotion from memory can use it too. `AttachAttempt` has the I/O.

## What was deleted

The positional encoders of manifests, layer lists and the catalog; the watermark after each segment; all `is_finalized` branches; the refusals of `follower_count` and prefix tokens before a finalization;
the second write of a restore's settings; the build of 0.3.0 in CI; and the known issue of SQLCipher with a controller of 0.3.0. Every decoder and fixture stays.

These stay although they mention an old release:

- The refusal of nodes before 0.3.0, and of the SQLite extension of 0.1.0. They prevent wrong answers.
- The controller's use of the catalog to find peers that confirm the store. Its comment named 0.3.0, but it also covers a lost witness record.
- `adopt_reservation`, because 0.4.0 drops a reservation from the manifest and may still take part in a rolling upgrade.

## Traps

- Two comparisons with `MIN_WRITABLE` meant "below level 3, which counted retention versions in memory". Raising the constant would have applied them to a migrated catalog of level 3, and replaced its stored version. They now name level 3.
- A backup and a manifest copy encode a manifest that no write has converted. It now gets the tagged encoding with its old level, which every release from 0.4.0 on reads.
- The legacy decoder took its level from `Manifest::new`. It would have reported level 4 for an object of level 3.

## Cost

- A cluster of level 3 needs downtime, or a rolling upgrade to 0.5.0 first.
- Tests can no longer run a cluster that writes level 3. The bucket fixtures of 0.1.0 to 0.3.0 and the object fixtures cover its data. The damage tests now run at levels 4 and 5, with the layers and manifest copies of levels 1 and 2.
- `cluster recover` migrates a cluster first, and then assumes that segments had copies, as it already did for levels 1 and 2. If a log of level 3 has lost its header and its first segments, a writer epoch in those can be lost without a report. A lost commit still leaves a gap.
