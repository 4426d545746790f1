# One transient 4xx response passed the digest probe

- **Found by** a tester of [the repeated probe](altered-upload-accepted.md), a model.
- **Symptom:** after one `RequestTimeout` or status 409, a node started on a plaintext store that verifies no digest.
- **Cause:** nearly every 4xx status counted as a refusal of the altered upload.
- **Fix:** status 409, `RequestTimeout` and `ExpiredToken` repeat the probe, like a 5xx status. It costs nothing.
- **Later:** four failed probes still counted as a refusal. Now [only a digest error does](../store-probes.md).
- **Test:** `store_without_digests_is_refused`.
