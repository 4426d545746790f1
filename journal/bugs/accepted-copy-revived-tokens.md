# An accepted copy revived revoked tokens

- **Found by** the testers of tokens and of related faults, models.
- **Symptom:** after `cluster accept-store` on a copy from before their revocation, a database token and a prefix token opened writers again.
- **Cause:** a revocation exists only in the store, and an acceptance changed only the witness record.
- **Fix:** an acceptance that overrules a veto first stores a salt, from which every node derives its signing keys. All earlier tokens end at once, with their
  holds. Without a veto, the command says that it cannot know, and to rotate the admin token.
- **Rejected:** raising the token generation of every database, which needs an attach of each while the tokens still work. Ending the tokens in every acceptance
  would also hit a current store whose servers have lost their disks.
- **Cost:** One listing per start of a node. After such an acceptance, applications need new tokens. A node of 0.4.0 ignores the salt.
- **Test:** `an_acceptance_ends_all_tokens_only_if_it_overrules_a_veto`.
