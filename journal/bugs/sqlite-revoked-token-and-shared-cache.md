# A SQLite connection with a revoked token read a later commit

Found by the tester of access control, a model.

**Symptom.** With `max_lag_ms`, it read a row that another token of its process had committed after the revocation.

**Cause.** A transaction within `max_lag_ms` took the latest snapshot of the cache that all tokens share.

**Fix.** It does so only if a server has reported that version to its own token. Otherwise it makes the usual request.

**Cost.** One request after another token's commit, unless the change feed has delivered it.

**Test.** `refusals::a_revoked_token_sees_no_later_commit_of_its_process`.
