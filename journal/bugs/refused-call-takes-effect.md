# A delayed attempt of a refused call took effect

- **Found by** a tester of [the fix for delayed calls](delayed-http-call.md), a model.
- **Symptom:** a rename got `already_exists`. After the deletion of the other database, a delayed attempt with the same `request_id` renamed it. A delete that the protection had refused
  could likewise delete the database later.
- **Cause:** the catalog stored only successes.
- **Fix:** it stores the digest and the error of each refused request that has a `request_id` or an idempotency key, before the reply, in a list of its own. The attempts of one call
  run one at a time, so none can succeed between a refusal and its record. Retryable errors and `data_corrupt` leave a call pending, and an unauthorized request never reaches the handler.
- **The same mistake elsewhere:** the lookup that precedes a delete had no key, so its refusal and its id were not recorded. A branch and an undelete ignored `Idempotency-Key`.
- **Cost:** one more catalog write per such refusal, and per delete with a key. A new catalog change at level 3; below it, the record lasts for one term. A caller needs a new
  `request_id` or key to try again.
- **Tests:** `a_delayed_attempt_of_a_refused_http_call_has_no_effect` and the tests after it in `delayed_requests.rs`.
