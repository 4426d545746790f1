# A rollback revived the tokens that an acceptance had ended

- **Found by** the tester of upgrades, a model.
- **Symptom:** after an accepted older copy, nodes of 0.4.0 accepted a revoked token and refused the new ones. While the releases were mixed, no standby took over.
- **Cause:** 0.4.0 neither reads nor refuses the salts. The key id that a standby compares with its own included the salt.
- **Fix:** before it ends a salt, a node or command gives the cluster marker a version that earlier releases refuse. The standby compares the id without a salt. An unfinalized cluster keeps signing
  without a salt after an acceptance without a veto, which every upgrade of a stopped cluster from 0.3.0 needs.
- **Rejected:** a format level, which would have needed a finalization. A mark of the salt in the digits of `expires_at`, which 0.4.0 would ignore, but which can match by chance.
- **Cost:** no rollback after such an acceptance. After one without a veto, 0.4.0 refuses the tokens that were issued since.
- **Tests:** `only_an_acceptance_that_ends_tokens_makes_earlier_releases_refuse_the_store`, `the_acceptance_in_an_unfinished_upgrade_gives_tokens_that_outlast_a_rollback`.
