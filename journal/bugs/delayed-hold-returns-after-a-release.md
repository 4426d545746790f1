# A delayed request restored an ended hold on a released database

- **Found by** the tester of the core, a model.
- **Symptom:** a duplicate of `hold_version` arrived after the hold's end, and was answered as not applied. The version still stayed for the whole duration, and `db compact` erased nothing.
- **Cause:** [a hold is recorded before the attach](hold-lost-before-attach.md), and so before its fencing number can be checked. Nothing withdrew it.
- **Fix:** a request that reaches the attachment shortens what it has recorded to 10 s, for which `db compact` waits. A real client replaces that at once, by the request with a fencing number.
- **What failed:** the first fix suspended the whole expiry for 10 s instead. The tester who rechecked it, a model, delayed a database's expiry by 160 s with a short hold every 6 s, and `db compact` by 10 s.
- **Remains:** a duplicate that also times out before the attach counts like a hold that has timed out. The server cannot tell them apart.
- **Test:** `a_delayed_attempt_restores_no_ended_hold_of_a_released_database`, `a_hold_that_has_attached_its_database_delays_no_erasure_after_its_end`.
