# An ended token kept commit memory, holds and the write lock

- **Found by** the tester of tokens, TLS and limits, a model.
- **Symptom:** commits of valid tokens were throttled, `db export` failed at the limit of 64 holds, and a lock lasted 9 s beyond its token.
- **Cause:** commit parts were reserved without a check of the revocation. Holds and locks did not know their token, and the duration of a lock was limited before its wait.
- **Fix:** an incomplete commit watches its token and the attach of its database, since only the owner knows a revocation. The manifest has the token generation
  of each hold. A lock has its token, also through a move.
- **Rejected:** dropping all holds, which ends those of backups. Refusing parts until the database is attached, which sends a healthy commit twice.
- **Cost:** a field of manifest version 3, so holds from below format level 3 still run to their end. An optional field of `adopt_reservation`.
- **Test:** `commit_parts_hold_memory_only_for_a_valid_token_on_the_owner`, `revocation_ends_only_the_holds_of_revoked_tokens`, `write_lock_ends_with_its_token_also_after_a_wait_and_a_move`.

## Undelete and rotation

A tester of the fixes, a model, found two other ends of a token.

- **An undelete** gives the database a new id, but copied the holds of its tokens. It now keeps only those of the admin token (`an_undelete_ends_the_holds_of_database_tokens`).
- **A rotation of the admin token** left holds and locks, because they did not know which key had signed their token. The verification now puts an id of that key into the grant.
  A lock has its grant, and the manifest has the id for each hold. Every manifest update and every access to a lock drops what the server's keys no longer cover, so a database
  that was unattached during the rotation needs no special case (`rotation_ends_the_holds_and_the_write_lock_of_the_database_tokens_that_it_ends`,
  `the_removal_of_a_signing_key_ends_only_the_holds_of_its_tokens`). It costs a field of manifest version 5, and an optional one in the grant of `adopt_reservation`.
- **A rebuilt manifest** took the holds of its copy without their tokens, so nothing could end them. It now takes both. This was found by reading, and has no test.
