# A long SQLite read transaction lost its snapshot

Found by the SQLite tester, a model.

**Symptom.** `SQLITE_IOERR_READ` with `lsn_expired`, beside short queries of a past version, or after `PRAGMA pagestore_token`.

**Cause.** The reader with the lowest LSN was selected for the process's hold, and then discarded as too recent, or refused as expired. A new token
released the old hold up to 250 ms before it took its own.

**Fix.** The selection considers only readers that are old enough and have not expired. The old hold stays for 60 s, or until the transaction ends. It costs nothing else.

**Test.** `requests::a_snapshot_is_held_beside_an_expired_one_and_through_a_change_of_the_token`.
