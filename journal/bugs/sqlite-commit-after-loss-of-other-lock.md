# A SQLite transaction committed after it had lost another database's lock

**Symptom.** A process locked two databases with `BEGIN IMMEDIATE`, read one, and was paused for 5 s. Another process changed that one, and the first still committed to the other.

**Cause.** A write lock is a lease. Only a commit to the same database detects its loss.

**Fix.** A transaction with the write lock of a pagestore database changes no other durable database. Renewing the other lock before the commit was rejected,
since the pause can follow the renewal.

The changed database can be a local file, whose commit does not reach this VFS. The `EXCLUSIVE` lock at the start of a commit would miss `BEGIN EXCLUSIVE`, and refusing its
writes would also refuse their rollback. So its `SQLITE_FCNTL_SYNC` fails, once, and only while a commit includes the file.

**Test.** `attachments::a_transaction_that_locks_a_pagestore_database_can_change_no_other`.
