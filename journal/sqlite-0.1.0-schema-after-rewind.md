# A connection of the 0.1.0 SQLite extension deleted another table's rows after a rewind

Found by a tester of the earlier reports, a model.

**Symptom.** A rewind undid `CREATE TABLE scratch`, and another connection created `payment`. An idle connection's `DELETE FROM scratch` then emptied `payment`.

**Cause.** The rewind restores the schema cookie, which then reaches its former value with another schema. That release trusts the cookie.

**Fix.** Such a process reaches a later version only through `read_changes`, and only that release omits `after_epoch`. A rewind names its target in
`begin_stream`. If the cookies differ, or an earlier such rewind makes them incomparable, the server records the LSN before it accepts the commit. It then refuses
those requests from below that LSN. Pages, and rewinds of rows or of other formats, are unaffected.

| Rejected, from reading | Reason |
|---|---|
| Raise the cookie in the rewind. | The pages would differ from the target version. |
| Compare the two schemas in every `read_changes`. | `after_lsn` may have expired, so healthy idle processes would be refused. |
| Mark the rewind's writer token, which every format level stores. | The epoch history is trimmed, and that release opens an epoch for each change of the writing process. |

**Cost.** Version 3 of the manifest has one more field. A rewind reads up to two more pages, and writes the manifest once more if it replaces a schema. Every
0.1.0 reader of that change feed fails until it starts above the rewind, also if the rewind was interrupted. The extension needs a restart of its process.

**Tests.** `earlier_clients::feed_of_release_0_1_0_*` in the controller's `cluster` tests.

**Open.** Below format level 3 no manifest can store the LSN, so a move or a restart forgets it; one of the tests expects that failure. A rewind by a 0.2.0 client or
server is not recorded. A recovery without a manifest copy forgets it too. The old extension can still keep undone FTS5 settings.
