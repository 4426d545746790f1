# A burst of HTTP requests with valid tokens was evicted

- **Found by** the tester of the limit fixes, a model. No release had the bug.
- **Symptom:** of 1,000 requests whose headers arrived in two pieces 50 ms apart, 766 were closed without a response, far below `max_connections`.
- **Cause:** the limit on HTTP connections without a token, which bounds the memory of long headers, counted each connection from its first bytes.
- **Fix:** on a controller, a connection counts only once it has sent over 4 KiB, or is 5 s old, without a valid token. A full node still evicts the oldest at once.
- **Tried:** the same on page servers. 16,000 headers of 4,000 bytes took a debug build to 472 MiB of its 512 MiB, and its HTTP endpoints take no token.
- **Cost:** for 5 s, every free connection slot of a controller can hold a header of up to 4 KiB.
- **Test:** `only_long_or_old_incomplete_headers_are_evicted`.
