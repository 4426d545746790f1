# A connection kept its schema across a rewind to the empty database

Found by the tester of the connectors, a model.

**Symptom.** After `db rewind --lsn 0`, a connection ran `BEGIN IMMEDIATE; COMMIT`, and another created new tables. `DELETE FROM session` of the first then emptied `invoice`.

**Cause.** That commit restarted the schema cookie at zero without loading a schema. The VFS took its own commit for proof that SQLite was current, and the new schema repeated the old cookie. An encrypted connection skipped its check for a rewind at an empty version.

**Fix.** The first version of another writer after an empty one shifts the cookie. Shifting it at the empty version does nothing, since SQLite counts from zero there whatever the offset. An encrypted connection fails after any rewind from or to an opaque version.

**Tests.** `versions::a_connection_reloads_its_schema_after_it_has_written_to_a_database_that_was_rewound_to_empty`, `test_a_connection_fails_after_a_rewind_to_the_empty_database`.
