# A rotation ended prefix tokens that stayed listed as valid

- **Found by** the tester of tokens, a model.
- **Symptom:** after the removal of an admin token, the prefix tokens that it had signed got `unauthenticated`. `token list` showed them as valid, and the
  manual named only database tokens.
- **Cause:** the record did not have the signing key.
- **Fix:** it has the key's id, and a listing shows the token as `revoking` once that key is removed. The steps of a rotation include the replacement of prefix
  tokens.
- **Rejected:** tokens that outlast a rotation. Whoever had the old admin token could have issued them.
- **Cost:** None.
- **Tokens of 0.4.0** have no key id, and stayed listed as valid. A new leader gives them the ids of all its admin tokens, and the removal of any lists them as `revoking`. Nothing shows a rotation that
  has ended before the first leader of this release.
- **Tests:** `a_prefix_token_whose_signing_key_is_removed_is_listed_as_revoking`, `a_prefix_token_without_a_stored_key_id_is_listed_as_revoking_after_a_rotation`.
