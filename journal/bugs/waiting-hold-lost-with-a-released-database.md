# A hold that waited for an attach was lost with its server

- **Found by** the tester of the core, a model.
- **Symptom:** the first hold on a released database waited for the attach in a store outage. The server crashed, another request attached the database elsewhere, and the hold got `lsn_expired` 1.6 s after the crash.
- **Cause:** such a hold is only in the memory of the server that the manifest names. The next attach suspended the expiry only after an owner, or for a stored hold.
- **Fix:** the expiry is suspended for 10 s whenever that memory may be gone: if another server attaches, if a controller replaces the named server, and in the first 10 s of a process that has not seen the last commit.
- **Rejected:** a suspension in every attach that does not follow a release by the same process. `db compact` would then wait after every move.
- **Cost:** with a retention, `db compact` can wait for 10 s after a graceful restart, or after the move of a released database.
- **Test:** `a_hold_that_has_waited_for_an_attach_can_be_resent_after_a_restart_or_a_failover`.
