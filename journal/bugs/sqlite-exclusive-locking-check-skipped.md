# Exclusive locking escaped its check, and an attached database kept one snapshot

Found by the tester of the clients, a model.

**Symptom.** With a local main database, `PRAGMA locking_mode=EXCLUSIVE` made an attached database read one snapshot forever, if a write had just got `SQLITE_BUSY`, or if an authorizer that denies pragmas was set next.

**Cause.** The VFS sees the pragma, but not whether it names a schema, so the next transaction asks for the mode. It skipped that after a refused write, and took a denied pragma for `normal`.

**Fix.** The connection counts these pragmas. After a new one the check always runs, and an unknown mode is an error. Refusing the pragma itself would also refuse `PRAGMA main.locking_mode`, which is allowed.

**Cost.** An application that sets `main.locking_mode` after the `ATTACH`, and denies pragmas before its next statement on the attached database, gets an error that says what to do.

**Test.** `attachments::exclusive_locking_is_noticed_after_a_refused_write_and_under_an_authorizer`.
