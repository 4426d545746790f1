# A reused idempotency key suppressed a different `PATCH`

- **Found by** a tester of [the fix for refused calls](refused-call-takes-effect.md), a model.
- **Symptom:** a `PATCH` with the `Idempotency-Key` of an earlier branch, undelete or `PATCH` of that name got 200, and changed nothing.
- **Cause:** the hash of the key served as `request_id`, and the controller identifies a retry by that and the name alone.
- **Fix:** the default `request_id` is a hash of the key, the selected database and the parsed body.
- **Cost:** none.
- **Test:** `different_calls_with_one_idempotency_key_all_take_effect`.
