# A rotation ended prefix tokens that stayed listed as valid

- **Found by** the tester of tokens, a model.
- **Symptom:** after the removal of an admin token, the prefix tokens that it had signed got `unauthenticated`. `token list` showed them as valid, and the
  manual named only database tokens.
- **Cause:** the record did not have the signing key.
- **Fix:** it has the key's id, and a listing shows the token as `revoking` once that key is removed. The steps of a rotation include the replacement of prefix
  tokens.
- **Rejected:** tokens that outlast a rotation. Whoever had the old admin token could have issued them.
- **Cost:** None.
- **Remains:** a token that 0.4.0 has issued has no key id, and stays listed as valid.
- **Test:** `a_prefix_token_whose_signing_key_is_removed_is_listed_as_revoking`.
