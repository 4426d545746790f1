# A former leader reverted a later retention

- **Found by** a tester of the 0.3.0 fixes, a model.
- **Symptom:** the leader was paused for 3 s during a `PATCH` with a name and a retention. Its successor completed the call and then another one. The former leader resumed, set the
  first retention again, and history was erased.
- **Cause:** the former leader still waited for its call, so the owner gave it the highest [fencing number](retransmitted-request.md). Nothing checked its term.
- **Fix:** a leader confirms its term after it has received a fencing number and before it uses it. Every change of a successor then has a higher number. For a retention or limits it writes
  the catalog, which needs no clock. For the release of a move it checks its lease.
- **Remains:** a server of release 0.2.0 has no fencing numbers, so only the lease is checked before its request.
- **Cost:** one more catalog write for the retention of a `PATCH` with a name or a `request_id`, and one for its limits.
- **Test:** `the_update_of_a_former_leader_reverts_no_later_retention`.
