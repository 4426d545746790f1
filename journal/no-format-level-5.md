# Why the fixes after 0.4.0 have no format level

## Problem

A change that the previous release must not drop needs a new format level. After an acceptance that ends tokens, the cluster marker gets version 3 instead, which ends the option of a rollback without a finalization.

Every stored change since 0.4.0 was compared with that release's code. [Format versions](../docs/internals/format-versions.md#additions-since-040) lists them. It may drop or ignore all of them, except for the end of tokens.

## Options

A cluster on an older copy of its store has lost revocations. Release 0.4.0 verifies a token only by the admin token, the catalog and the manifest, so it accepts those tokens again.

| Option | Result |
|---|---|
| End tokens only from level 5 on. | A rollback always works, but every cluster that is not finalized accepts revoked tokens after a restore, even without a rollback. |
| End them at every level, and fence no release. | That was the [reported bug](bugs/rollback-ignored-the-token-salt.md). |
| Let the acceptance require level 5. | It ends the rollback just like version 3. Every other cluster would also need a finalization, after which the backup commands of 0.4.0 stop working. |
| Revoke the tokens in the catalog and in every manifest. | 0.4.0 would obey that. It rewrites every manifest before the cluster can serve, and again after a late veto. |
| Version 3 of the marker | Chosen. Only a cluster that has continued from an older copy loses the rollback. |

Without a veto, a finalized cluster signs with a new salt, so 0.4.0 refuses the later tokens after a rollback. Signing with the earliest salt would avoid that, but a late veto would then end the tokens of the whole time since.

## A bug that the comparison found

`cluster recover` wrote a lost marker with version 2, so 0.4.0 could start again. It now takes the version from the objects under `token-salt/`.
`only_an_acceptance_that_ends_tokens_makes_earlier_releases_refuse_the_store` checks that.
