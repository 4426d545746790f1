# A delayed HTTP call reverted a later setting

- **Found by** the history tester, a model.
- **Symptom:** a proxy delivered `PATCH {"retention_s": 1}` after a later `PATCH {"retention_s": null}`, and history was erased. `request_id` and `Idempotency-Key` covered only
  a call that had them and had succeeded, and the key only until the leader changed.
- **Cause:** [fencing numbers](retransmitted-request.md) need a caller that answers. The HTTP handler answers on behalf of a caller that may be gone.
- **Fix for the retention,** the one setting whose change is irreversible: the manifest and the catalog count the calls that set it. An HTTP call states the count that it has read, and
  the owner or the leader compares it under the lock of the change. Without one, a call can shorten only a retention that no call has set. That is the narrowest safe rule: after any
  earlier call, a new shortening call and a delayed one are the same bytes. A call that leaves the value as it is succeeds, so a retry does.
- **Fix for the key:** the catalog stores a digest of each call with an `Idempotency-Key` before the reply. A repetition gets the current state.
- **What failed,** as a tester of this fix, a model, showed: a status check before the other fields of a `PATCH` raced with a concurrent call, so the retention now changes first. A repeated create was answered by
  name, which could be another database, so the catalog stores the id. A version from before the finalization fell at the next move.
- **Rejected:** the expected value as the precondition, since the later call can restore that value. A redirect that carries a fencing number, since `curl` and Python's `urllib` do not follow one for `PATCH`.
  A count in the catalog alone, since clients set a retention at the owner.
- **No fix exists** for a reversible setting whose call has no key. "Set A, set B, set A" and "set A with a retry, set B, the first attempt arrives" deliver the same requests, and need different results. A call
  with a key that has never had a result is still pending, and "may or may not have taken effect" (`docs/http-api.md`).
- **Below format level 3** nothing can be stored. The count then starts from the generation or the term, so only the first of those accepts a call without it. The finalization, or the next write of the manifest, stores it.
  A second tester, a model, showed that an idle database, like one whose owner crashed first, then had 0. The first attach at level 3 now starts from the generation too. A key lasts for one process.
- **Cost:** manifest version 5 and two catalog changes, at level 3. A program that shortens a retention more than once needs one more field. One catalog write per call with a key, and a manifest write for an
  unchanged retention.
- **Tests:** `retention_versions.rs`, `the_next_leader_answers_a_repeated_idempotency_key_without_a_change`, `a_delayed_http_call_with_an_idempotency_key_has_no_effect_on_the_next_leader`.
- **Fixed later:** [a refusal was not recorded](refused-call-takes-effect.md), and [release 0.2.0 ignored the condition](previous-release-ignores-retention-condition.md).
