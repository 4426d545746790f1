# A connection of the 0.1.0 SQLite extension deleted another table's rows after a rewind

Found by a tester of the earlier reports, a model.

**Symptom.** A rewind undid `CREATE TABLE scratch`, and another connection created `payment`. An idle connection's `DELETE FROM scratch` then emptied `payment`.

**Cause.** The rewind restores the schema cookie, which then reaches its former value with another schema. That release trusts the cookie.

**First fix.** Such a process reaches a later version only through `read_changes`, and only that release omits `after_epoch`. The server recorded the LSN of a rewind
between different cookies, and refused those requests from below it. An absent record was taken for "no rewind", although none is stored below format level 3, by a
0.2.0 client or server, or by a recovery without a manifest copy. Undone FTS5 settings leave the cookie unchanged.

**Fix.** The manifest's field now means "no such rewind above this LSN", and 0 means unknown, for which an attach takes its flushed LSN. For a request from below
that bound, the server looks for an epoch of exactly one commit, which every rewind has. If there may be one, it compares the two versions with the schema hash of the
current extension, which covers FTS5 settings. It answers only if they are equal or the cookie has risen. An expired version is unknown, and is refused.

| Rejected, from reading | Reason |
|---|---|
| Raise the cookie in the rewind, as SQLite's backup API does. | Every user's rewind would differ from its target version. |
| Serve that release another cookie. | Its SQLite extension cannot be told from its other clients, which would get wrong pages. |
| Only compare the two schemas. | `after_lsn` may have expired, so healthy idle processes would be refused at every level. |
| Compare the LSN with SQLite's change counter. | An imported file starts at any counter. |

An idle connection reloads its schema only if it reads another cookie. So without one of the first two, such a process can only be stopped, and not kept working.

**Cost.** Every manifest that is attached at level 3 has the field. A rewind, and a stream of a 0.2.0 client into a SQLite database, reads the schema and may write the
manifest once more. A request of a 0.1.0 client from below the bound may read two schemas. Its process needs a restart after a refusal. A healthy one is refused if its
version has expired, is below the bound, and another writer has made a single commit since. A tester of the fixes, a model, showed the same without an expiry, if that commit
changes an FTS5 setting. The refusal stays, because accepting it risks the wrong table.

**Tests.** `earlier_clients::feed_of_release_0_1_0_*` in the controller's `cluster` tests.

**Why the refusal stays.** Take two histories that end with the same cookie, one with a rewind and another `CREATE TABLE`, and one without a schema change. An idle connection reads the cookie from
the first page, so it acts alike in both, unless it gets an error or a page that the database never had. These designs were also rejected, from reading:

| Design | Reason |
|---|---|
| Take the process to the rewind's version first, whose cookie differs. | Only the connection that runs next would see it, and that read would be stale. |
| Accept if the change counter has risen by the number of commits. | A rewind that undoes an earlier one can raise it by exactly that. |
| Keep the bound in an expired hold below level 3. | It is absent at the first attach after an upgrade, which is when such processes exist. |

**The FTS5 cookie.** A change was written that reads the cookie of each FTS5 table, and accepts other settings if it has risen. It was discarded, because it gives wrong answers.
A connection that reloads the settings keeps a `rank` that they no longer have. With SQLite 3.40.1 and a local file, a connection had `bm25(9)`, the file was rewound, and `automerge` was set twice.
That connection then ranked a row at -0.95, and a new one at -0.42. `..._ends_at_an_undone_fts5_rank_despite_a_higher_cookie` guards against it. A correct server would also have to parse and compare the keys of the settings,
and would still refuse an expired version. That was judged riskier than the restart that it saves.

The expected failure `..._passes_a_changed_fts5_setting_after_a_move` used to change a byte of the schema page, which no correct fix could accept. It now commits files that SQLite has written.
`..._passes_a_single_commit_after_an_expiry_and_a_move` is the one for an expired version.
