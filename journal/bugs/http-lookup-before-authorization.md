# The HTTP API looked a name up before it authorized it

- **Found by** the access control tester, a model.
- **Symptom:** the duration of a refusal showed whether a name exists, and a refused call started the failover of another database.
- **Cause:** the lookup within the process ran first, and its result was filtered afterwards.
- **Fix:** the lookup of a database token is limited to its own id, and the lookup of an absent database starts no catalog write.
- **Cost:** none.
- **Test:** `a_database_token_causes_no_local_lookup_of_another_database`.
