# A forked child corrupted the SQLite transaction of its parent

Found by the tester of the clients, a model.

**Symptom.** A process forked during a transaction of more than 8 MiB, and the child only exited. The parent's `COMMIT` succeeded, and stored a part of the
changes or a corrupt database.

**Cause.** Above 8 MiB, the written pages and the journal are in unnamed files, whose descriptors a child shares. Closing the inherited connection
rolled the transaction back into them. Only network requests checked the process id.

**Fix.** Such a file refuses every access from another process. The child's rollback fails, and SQLite closes the connection all the same.
Leaking the child's whole connection was rejected: its state is registered by address, so a new connection at that address would have inherited it.

**Cost.** One `getpid` for each access of a file that has moved to disk. Smaller transactions are unchanged.

**Test.** `stock::a_forked_child_that_closes_its_connection_leaves_the_transaction_of_its_parent_whole`.
