# A failed SQLite commit kept its changes to temporary tables

Found by the tester of the connectors, a model.

**Symptom.** A transaction moved rows from a temporary table to an attached database. `COMMIT` failed, the temporary table was empty, and the retry stored nothing.

**Cause.** With any other locked file, the commit was sent in SQLite's second phase, which `main` and `temp` had finished by then.

**Fix.** It waits for the second phase only if a later file can still refuse the transaction. That costs nothing.

**Test.** `commit_outcomes::a_refused_commit_of_an_attached_database_rolls_back_a_temporary_table`.

**Open.** A later locked database in WAL mode, or without a journal, shows its changes only in its own first phase. The old order remains there.
