# SQLite connections kept a schema or FTS5 settings that a rewind had undone

Found by the SQLite tester, a model, and the tester of the connectors, a model.

**Symptoms.** An FTS5 query ranked by a setting that had been undone. After a rewind to LSN 0, a commit and the undo of both, `DELETE` emptied another table.

**Causes.** FTS5 validates its settings by a cookie of its own, which repeats after a rewind. An empty version was not recorded, so the connection's next
schema inherited the hash of the earlier one with the same cookie.

**Fix.** The schema hash covers FTS5's settings tables, and an empty version clears it.

The change feed does not mark a rewind, and two substitutes were rejected. The difference between the LSN and SQLite's change counter misses a rewind to an
abandoned version whose counter is one higher. Reloading after every large commit could starve a writer, since SQLite prepares a statement again only 50 times.

**Cost.** In a database with an FTS5 table, a new version also reads each settings page.

**Tests.** In `versions`: `a_connection_drops_fts5_settings_that_a_rewind_has_undone` and
`a_connection_reloads_its_schema_after_a_rewind_to_an_empty_database_is_undone`.

**Later.** The tester of the fixes, a model, found that the settings tables were recognized only in UTF-8. The search now follows the header's text
encoding, and the first test covers both byte orders of UTF-16.
It also assembles a schema row that overflows its page, as that of a table with a very long name does.
