# The sender of a long HTTP stream never saw its refusal

- **Found by** a tester of the 0.3.0 fixes, a model.
- **Symptom:** a retry with an upload of 8 s ended with a broken pipe instead of `writer_fenced`, so the caller never learned that its commit was stored.
- **Cause:** the rest of a refused body was read for only 5 s, and many clients read the response only after they have sent it all.
- **Fix:** with a token that may write, a refused stream is read until it ends or is silent for 5 s.
- **Failed:** that had no limit, also for the token of another database and after a revocation. Another tester, a model, found that. It now ends
  after an hour, and within 5 s of the end of a database token.
- **Cost:** the bandwidth of that upload, and a lookup of the database every 5 s.
- **Tests:** `refused_stream_is_read_until_its_sender_is_silent`, `endless_refused_stream_times_out`, `a_refused_stream_is_read_only_while_its_token_may_write_the_database`.
