# An undelete let a 0.1.0 SQLite connection delete another table's rows

Found by the tester of the [fix for schema rewinds](sqlite-0.1.0-schema-after-rewind.md), a model.

**Symptom.** After a rewind of the schema, an undelete and a second rewind, an idle connection's `DELETE FROM scratch` emptied `payment`.

**Cause.** An undelete keeps the history, but its manifest started without `schema_rewind_lsn`. The second rewind therefore compared the schema cookies of two
versions that the first one separates. A restore from a backup had the same gap.

**Fix.** Both copy the field. A branch needs no copy, because it has no version below its branch point. No other approach was tried.

**Later.** The tester of the operator's tools, a model, found that the copied field made a restore write a manifest of version 3 at format level 2. An absent value
now [means unknown](sqlite-0.1.0-schema-after-rewind.md), so a restore no longer copies it. The test is `a_restore_at_format_level_2_writes_no_later_format`.

**Cost.** None on the commit or read path.

**Tests.** `feed_of_release_0_1_0_ends_at_a_second_rewind_after_an_undelete` and `feed_of_release_0_1_0_ends_at_a_second_rewind_after_a_restore` in the
controller's `cluster` tests.
