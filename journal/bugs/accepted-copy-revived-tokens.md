# An accepted copy revived revoked tokens

- **Found by** the testers of tokens and of related faults, models.
- **Symptom:** after `cluster accept-store` on a copy from before their revocation, a database token and a prefix token opened writers again.
- **Cause:** a revocation exists only in the store, and an acceptance changed only the witness record.
- **Fix:** an acceptance that overrules a veto first stores a salt, from which every node derives its signing keys. All earlier tokens end at once, with their
  holds. Without a veto, the command says that it cannot know, and to rotate the admin token.
- **Rejected:** raising the token generation of every database, which needs an attach of each while the tokens still work. Ending the tokens in every acceptance
  would also hit a current store whose servers have lost their disks.
- **Cost:** One listing per start of a node. After such an acceptance, applications need new tokens. A [rollback](rollback-ignored-the-token-salt.md) is then refused.
- **Test:** `an_acceptance_ends_all_tokens_only_if_it_overrules_a_veto`.

## A veto that arrives after the acceptance

- **Found by** the same testers: with the page servers started after the acceptance, the revoked tokens still worked.
- **Cause:** an overruled sentinel file only abstained, although it is the same evidence as a veto.
- **Fix:** every acceptance starts a salt, and the earlier ones stay valid until a veto is known. A node whose file the acceptance has overruled stores that fact, and running nodes then drop the earlier salts.
- **Rejected:** ending all tokens at that time. A disk that returns weeks later would lock out the applications that have long had new tokens. Token generations from the time of the acceptance would depend on clocks.
- **Cost:** after an acceptance without a veto, each controller sends one listing per second. The first such node starts 2 s later.
- **Test:** `a_veto_after_the_acceptance_ends_only_the_tokens_from_before_it`.

## A copy from just before a shutdown

- **Symptom:** in half of the runs, the nodes confirmed by themselves a copy that lacked a revocation from the last second before SIGTERM.
- **Cause:** the last sentinel file named a sentinel that was up to a second old, and a revocation does not advance the log.
- **Fix:** a page server renews its sentinel before it writes its last file.
- **Cost:** three more requests, and at most 1 s, within the limit of a shutdown.
- **Test:** `a_copy_from_just_before_a_revocation_and_a_shutdown_is_vetoed`.
