# One written format, with tagged fields

**Problem.** Postcard stores no field names, so each new field needed a new version, and an old version had to be written for as long as a rollback was possible.
By 0.3.0, each manifest write converted the manifest to up to four older versions and back, to find the first that lost nothing. Where no version was allowed, facts went
into unrelated fields. Deleting the schema check of SQLite would have broken retention versions, which is how the last of these was noticed.

| Fact | Was stored as | Now |
|---|---|---|
| Durability mark | An expired hold | `durability_marks` |
| Name reservation | An abandoned creation of database 0 | `SetReservedName` |
| Restored settings | Writer epoch 1 | `has_restored_settings` |
| Fence against an older server | The token generation of no hold | `format_level` |
| The retention version is stored | A nonzero `schema_rewind_lsn` | `retention_version` is always valid; the legacy decoder derives it from the generation |

## The library

Stand-in structs with the fields of 26,000 layer descriptors (lists of 256) and of a million catalog records (chunks of 8,192). Release build, median of seven runs on a host
at twice its CPU count in load, so the times only rank the candidates. The slowest decode is in parentheses.

| | Layers, MB | Encode, ms | Decode, ms | Catalog, MB | Encode, s | Decode, s |
|---|---|---|---|---|---|---|
| postcard (untagged) | 1.47 | 2.6 | 7.1 (10.1) | 52.5 | 0.09 | 0.32 (0.56) |
| prost 0.14 | 1.93 | 4.4 | 6.8 (12.2) | 50.5 | 0.14 | 0.98 (1.4) |
| minicbor 2.3, maps | 2.26 | 18.8 | 11.0 (15.0) | 58.5 | 0.27 | 0.49 (1.3) |
| rmp-serde 1.3, named | 6.44 | 9.5 | 20.6 (30.9) | 150.5 | 0.55 | 1.1 (2.1) |
| **rmp-serde, named, in LZ4** | 1.57 | 9.5 | 16.4 (17.7) | 37.7 | 0.52 | 1.1 (1.8) |

- prost has no 128-bit ids, validated newtypes or `Arc`, so every stored type would need a second definition and two conversions.
- minicbor needs a number on every field of about 25 types, beside the serde derive that JSON needs. By its documentation, an optional enum with an unknown variant decodes as
  `None`. For `DatabaseRecord::operation`, that would silently drop an operation.
- MessagePack uses the existing derives, and the stored names are those that `pagestore inspect` prints. The names make it three to four times larger, and LZ4 removes that.

MessagePack was chosen for the least code, at about the smallest size. Its costs, with the real types (test profile, the same busy host):

| | Level 3 | Level 4 |
|---|---|---|
| 26,000 layers | 1.45 MB, decoded in 3.8 ms | 1.60 MB, 19.5 ms |
| A million databases | 50.5 MB, 0.29 s | 35.4 MB, 0.92 s |
| A manifest with 400 layers and 256 digests | 24.5 KB, encoded in 47 µs | 28.8 KB, 287 µs |
| An empty manifest | 70 bytes | 522 bytes |

No read or logged commit encodes any of them. If the 0.6 s matter in the takeover of a million databases, decode the chunks in parallel or omit default values. Neither was tried.
A renamed Rust field changes the format, so the fixtures set every field.

## Unknown fields

| Option | Result |
|---|---|
| Refuse them | Every added counter would end the possibility of a rollback. |
| Preserve them | An old owner would carry a field along while it changes what the field describes. |
| **Skip them, and refuse a higher level** | The object states its level before its fields, so a newer object is never taken for damage. That also protects a backup, which has no cluster marker. |

Servers learn of a finalization at different times. If each encoded by its own level, a move could drop the fields of level 4. So the level is a field of the manifest that
no write lowers. A CAS that is repeated across the finalization then has other bytes than its first attempt, and is recognized by its decoded content.

## Levels 1 and 2

| Option | Result |
|---|---|
| Rewrite every object at the start | Its time grows with the cluster, and backups need the decoders anyway. |
| Let the controller migrate after its takeover | A page server would have to wait for it before any write, and a standby would fence a running cluster as soon as the old controller stopped. |
| Migrate to level 3 | It keeps only a rollback to a release that most such clusters have never run. |
| **Any starting node raises the markers to level 4, if the catalog head is unchanged for 2 s** | An operator who begins a rolling upgrade by mistake gets an error, and can still go back. |

A cluster that `pagestore dev` of 0.1.0 or 0.2.0 had created answered 3.5 s after its start with this release.

The tests of damaged version 1 layers used the old encoder. `testing/legacy-objects` now converts current layers for them. One encoder of version 1 remains: a restore
renames a backed-up layer by rewriting its summary, which must keep the version of the file's checksums.

The cluster fixture of 0.3.0 had no manifest of version 4, its scenario made no durability mark, restore or fence, and no release had a backup fixture. Those were generated with the released
encoders and executables before anything changed.
