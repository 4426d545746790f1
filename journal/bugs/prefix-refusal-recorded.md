# A prefix token's refusals were recorded for the operator

- **Found by** the tester of tokens, a model.
- **Symptom:** a denied branch request of a prefix token was repeated to the admin token, and displaced other refusals. A revoked prefix token could fill the
  audit log, which then dropped the operator's lines.
- **Cause:** the audit record and the record of refusals preceded the authorization.
- **Fix:** `authorize_prefix_request` comes first, and a refused request leaves no record, like that of a database token.
- **Cost:** None.
- **Test:** `the_refusal_of_a_prefix_token_is_not_recorded`.
