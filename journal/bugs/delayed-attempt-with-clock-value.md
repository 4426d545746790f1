# A delayed attempt revoked later tokens, or created a refused branch

- **Found by** the testers of tokens and of the catalog, models.
- **Symptom:** a repeated revocation with the same `Idempotency-Key` revoked a later token, and a repeated issuance created a second prefix token. A refused
  branch with a relative time was created by a later attempt.
- **Cause:** the token calls were not recorded. The generation, the token id and the time differed between attempts, and so did the digest.
- **Fix:** the digest omits the values that come from a clock, and the token id derives from the key. The controller records these calls. A repeated revocation
  still sends the catalog's generation to the owner, which the first attempt may not have reached.
- **Cost:** One more round trip for the issuance of a prefix token, and two for a revocation with a key.
- **Test:** `recorded_calls.rs` in `crates/controller/tests/cluster`.
