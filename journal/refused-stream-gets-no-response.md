# The sender of a long HTTP stream never saw its refusal

- **Found by** a tester of the 0.3.0 fixes, a model.
- **Symptom:** a retry with an upload of 8 s ended with a broken pipe instead of `writer_fenced`, so the caller never learned that its commit was stored.
- **Cause:** the rest of a refused body was read for only 5 s, and many clients read the response only after they have sent it all.
- **Fix:** with a token that may write, a refused stream is read until it ends or is silent for 5 s.
- **Cost:** the bandwidth of that upload.
- **Test:** `refused_stream_is_read_until_its_sender_is_silent`.
