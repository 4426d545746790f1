# A long SQLite read transaction lost its snapshot

Found by the SQLite tester, a model.

**Symptom.** `SQLITE_IOERR_READ` with `lsn_expired`, beside short queries of a past version, or after `PRAGMA pagestore_token`.

**Cause.** The reader with the lowest LSN was selected for the process's hold, and then discarded as too recent, or refused as expired. A new token
released the old hold up to 250 ms before it took its own.

**Fix.** The selection considers only readers that are old enough and have not expired. The old hold stays for 60 s, or until the transaction ends. It costs nothing else.

**Test.** `requests::a_snapshot_is_held_beside_an_expired_one_and_through_a_change_of_the_token`.

**In an outage.** A tester of the fixes, a model, found that a store outage longer than the retention also lost the snapshot. The process waited for a status before it sent
the hold, the hold needed a manifest write, and afterwards the expiry came before the next attempt. The server now keeps a hold in memory from its arrival, also after its request
has timed out. The process sends it without a status once the last known retention requires it, or after 2 s if it knows none. At first a `timeout_ms` below 2 s restarted that wait, as another tester found.
Sending it after 250 ms was rejected, because a
loaded cluster would get needless holds, which block `expire_versions`. The hold in memory does not survive a restart or a move,
as the expected failures `a_hold_that_waits_in_an_outage_outlasts_a_restart` and `..._a_move` show. The tests are
`a_hold_protects_its_version_from_its_arrival_in_an_outage` and `requests::a_snapshot_is_held_although_no_status_arrives`.

**The first snapshot.** Those 2 s exceeded a retention below 3 s. The status that opens a database has the retention, so the first wait now ends when that one requires the hold, and after 2 s at the latest.
It costs no request. A process does not learn of a retention that is set or lowered between its last status and the outage. The test is
`requests::a_first_snapshot_is_held_within_a_short_retention_although_no_status_arrives`. It now repeats its attempt with new tokens, because a busy machine can delay one; without the fix, each takes 2.25 s.
