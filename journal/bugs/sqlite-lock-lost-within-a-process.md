# Two SQLite transactions of one process both committed after a pause

Found by the tester of the connectors, a model.

**Symptom.** Both had locked two databases with `BEGIN IMMEDIATE`, and each changed another one. After a pause of 4.5 s, an order was stored and its customer deleted.

**Cause.** The expired lock went to the second connection without a new epoch, because its process owned the current one. Nothing refused the first commit.

**Fix.** The process remembers which holder got the lock last, and refuses the commit of an earlier one. If that commit is already in flight, the new holder
requests the lock again with a new epoch, which settles it.

**Cost.** Two requests and an epoch, only after a lost lock.

**Test.** `requests::a_transaction_cannot_commit_after_its_process_has_given_its_lock_to_another`.
