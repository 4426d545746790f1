# A declined update changed the limits

- **Found by** the access control tester, a model.
- **Symptom:** `db update` printed "nothing was changed" after it had set the limits.
- **Cause:** the question came after that step.
- **Fix:** ask first.
- **Cost:** none.
- **Test:** `terminal_user_confirms_a_delete_and_a_shorter_retention`.
