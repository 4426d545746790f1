# An `open_writer` got `unauthenticated` after it had fenced the writer

- **Found by** the tester of recorded histories, a model.
- **Symptom:** an `open_writer` message that overlapped the revocation of its token was refused, but its epoch had started. That was before the revocation returned.
- **Cause:** the server handled the message like a query, whose result it withholds if the token has expired or was revoked meanwhile. The binary `OpenWriter` frame was not affected.
- **Fix:** as for the frame, the token is checked last when the request acquires its permit, and the result is then sent. A revocation waits for that permit.
- **Unchanged:** `reserve_commit`. See [the same bug in `finish_stream`](refused-stream-is-stored.md).
- **Cost:** a message that waits for an attach learns of the end of its token only after that wait.
- **Test:** `an_admitted_conditional_writer_gets_its_epoch_although_its_token_has_ended`.
