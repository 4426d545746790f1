# A delayed request restored an ended hold on a released database

- **Found by** the tester of the core, a model.
- **Symptom:** a duplicate of `hold_version` arrived after the hold's end, and was answered as not applied. The version still stayed for the whole duration, and `db compact` erased nothing.
- **Cause:** [a hold is recorded before the attach](hold-lost-before-attach.md), and so before its fencing number can be checked. Nothing withdrew it.
- **Fix:** a request that reaches the attachment withdraws what it has recorded. A suspension of 10 s, for which `db compact` waits, covers the time until a real client has sent it with a fencing number.
- **Remains:** a duplicate that also times out before the attach counts like a hold that has timed out. The server cannot tell them apart.
- **Test:** `a_delayed_attempt_restores_no_ended_hold_of_a_released_database`.
