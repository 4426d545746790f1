# A SQLite connection that was opened before a rename created a new database

Found by the SQLite tester, a model.

**Symptom.** A pooled connection got "no such table" at its first statement, and its first write created a database under the old name.

**Cause.** The name was checked by the first transaction, which cannot tell a rename before the open from one after it.

**Fix.** The open checks it. A lookup counts as that check. For a database that the process knows, the open asks the server, and waits for at most 1 s,
so that it still succeeds in an outage; a later answer counts too. Trusting only lookups would have left the bug for every pool that reconnects.

**Cost.** One round trip for each open of a known database, which had none. The test of the request counts now expects it.

**Test.** `versions::a_connection_that_is_opened_before_a_rename_keeps_its_database`.
