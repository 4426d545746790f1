# A removed admin token kept its holds and its write lock

- **Found by** the tester of tokens, a model.
- **Symptom:** after the last step of a rotation, a hold of 24 hours kept an expired version readable, and the write lock stayed.
- **Cause:** only a database token carried the id of its key.
- **Fix:** the admin principal carries it too, and holds and reservations store it. It is the id without a salt, which 0.4.0 knows, and which an acceptance of the store does not end.
- **Cost:** 4 bytes per hold. An application that uses the admin token must renew its holds with the new one before the old one is removed, as the manual says.
- **Tests:** `the_removal_of_an_admin_token_ends_only_its_holds_and_write_locks`, and the guard `an_acceptance_keeps_the_holds_of_the_admin_token`.
