# A rewind fenced the writer on a server of release 0.1.0, and then failed

Found by a tester, a model, who saw it once.

**Cause.** The rewind opened its epoch before it sent the first request of a streamed commit, which that release does not know.

**Fix.** It first reads the server's limit for streams, and refuses if there is none. That costs one request.

**Test.** `streaming::rewind_fences_nobody_on_a_server_without_streams`, on a mock server.
