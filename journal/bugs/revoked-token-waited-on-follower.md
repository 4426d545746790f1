# A revoked token kept waiting on a follower

- **Found by** the tester of followers, a model.
- **Symptom:** a read of a future LSN outlasted the revocation of its token, and its error then named a later durable LSN.
- **Cause:** a waiting request checked only the attachment, and a follower signalled no revocation.
- **Fix:** the wait also ends when the follower's token generation rises. The owner's revocation already waits until its followers have that manifest.
- **Cost:** None.
- **Test:** `a_revocation_ends_a_read_that_waits_on_a_follower`.
