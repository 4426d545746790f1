# The highest token generation disabled later revocations

- **Found by** a model that read the code.
- **Symptom:** after a raw `revoke_tokens` with generation 2^64 - 1, a later revocation succeeded and revoked nothing.
- **Cause:** the client's increment saturated, and tokens of an equal generation are valid.
- **Fix:** the controller accepts a generation from 2^62 on only as the successor of the current one, and no node accepts one above 2^63 - 1.
- **Cost:** none. A database that already has such a generation gets an error from every revocation; branch it to get new tokens.
- **Test:** `revocation_works_after_any_accepted_token_generation`, `token_generation_without_a_successor_is_refused`.
