# Cancelled holds blocked flushes, and cancelled waits blocked other databases

Found by the stress tester, a model.

**Holds.** Each `hold_version` started a task that outlived its request and queued for the manifest, ahead of flushes and revocations. A request now waits
for one of four permits of its database first, where a cancellation removes it, and its tasks keep the permit. Database tokens and the admin token
have separate permits. One permit would also serialize the confirmation of ownership and the manifest copy of concurrent holds.

**Waits.** The protocol has no cancellation, so a cancelled read kept its connection's credit for up to 300 s. The Rust client, and with it the HTTP API
and the Python client, now waits 2 s per request for an LSN, and 10 s for changes. The latter is the poll interval of SQLite's change feed, which therefore sends
no more requests than before.

That first ended a wait for changes after a later LSN than the durable one after 10 s, as a tester of the fixes, a model, found. The client now also repeats the request
after `lsn_not_durable` (`progress::changes_after_a_later_lsn_are_awaited_for_the_whole_timeout`).

**Cost.** One request per 2 s or 10 s of a long wait.

**Tests.** `request_memory::holds_do_not_delay_a_flush_or_a_change_of_settings`, `http_overload::cancelled_waits_soon_return_the_credit_of_their_connection`.

**Limits and revocations.** A tester of the fixes, a model, found that cancelled `update_limits` requests queued for the manifest in the same way. They now have a queue of their own.
The test is `cancelled_changes_of_settings_do_not_delay_a_flush`.
A revocation first shared that queue, and waited for all of them. It now has its own (`queued_changes_of_limits_do_not_delay_a_revocation`).
