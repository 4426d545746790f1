# A revoked or expired token received its queued reads

- **Found by** the tester of tokens, TLS and limits, a model.
- **Symptom:** a client that read its socket slowly received about 600 MiB after its token had ended.
- **Cause:** the token was checked only on arrival, and a blocked socket stops the queue's clock.
- **Fix:** the token is checked when a read leaves a queue, and before its pages are sent. Responses that are already in the output buffer are still sent.
- **Cost:** two checks for each queued read of a database token. A read that is answered at once has none.
- **Test:** `queued_reads_end_with_their_token`.
