# The revocation of a prefix token was slow, and omitted imports

- **Found by** the tester of tokens, a model.
- **Symptom:** with 1,200 idle databases, `token revoke` took 50 s, in which the token's holder could write. After a recovery it skipped a database that the
  catalog had as an import again.
- **Cause:** each revocation attached its database and waited 3 s for the source of a possible move, 64 at a time. The listing had no imports.
- **Fix:** with `defers_wait` the server returns the remaining time, and the client waits once for all. The listing includes imports.
- **Cost:** None.
- **Test:** `the_revocation_of_a_prefix_token_waits_once_for_all_idle_databases`, `the_revocation_of_a_prefix_token_reaches_an_unfinished_import`.
