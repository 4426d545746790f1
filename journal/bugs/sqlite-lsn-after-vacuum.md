# `pagestore_lsn()` returned a later LSN than that of `VACUUM`

Found by the tester of the connectors, a model.

**Symptom.** After `VACUUM` or a restore through the backup interface, it returned the LSN of another connection's commit.

**Cause.** Both make SQLite read the schema again for the next statement, in a transaction of its own.

**Fix.** Such a transaction does not replace the LSN of a commit. It is recognized by preparing a pragma with a schema name, which SQLite refuses then.
A first version did that after every commit, and cleared the offset of the application's syntax errors. It now does only if the version has changed.

**Test.** `commit_outcomes::the_lsn_of_a_commit_outlasts_the_schema_load_after_it`.
