# After an undelete, the hold of a removed admin token did not end

- **Found by** the tester who records clients' requests, a model.
- **Symptom:** a hold from before a deletion kept an expired version for up to 24 hours after its admin token was removed.
- **Cause:** `create_undeleted` copied the holds without [their key ids](removed-admin-token-kept-holds.md).
- **Fix:** it copies both. The two other places that copy holds, a restore and the rebuild of a manifest, already did.
- **Test:** `the_removal_of_an_admin_token_ends_its_holds_from_before_an_undelete`.
