# A revoked or expired token received its queued reads

- **Found by** the tester of tokens, TLS and limits, a model.
- **Symptom:** a client that read its socket slowly received about 600 MiB after its token had ended.
- **Cause:** the token was checked only on arrival, and a blocked socket stops the queue's clock.
- **Fix:** the token is checked when a read leaves a queue, and before its pages are sent. The same holds for the
  server's ownership lease, which bounds how long a former owner can miss a revocation. Responses that are already in the output buffer are still sent.
- **Cost:** two checks for each queued read. A read that is answered at once has none.
- **Test:** `queued_reads_end_with_their_token`, `queued_reads_end_with_the_confirmation_of_their_server`.
