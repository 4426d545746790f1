# `pagestore inspect` panicked on a catalog with an idempotency key

- **Found by** the fixer of the controller, a model, by reading the code.
- **Symptom:** the description of a head or chunk with a completed call panicked with `number out of range`.
- **Cause:** the digest is a 128-bit integer, which a JSON value cannot hold.
- **Fix:** it is shown in hexadecimal. The stored form is unchanged.
- **Cost:** none.
- **Test:** `a_head_with_a_call_digest_can_be_described`.
