# `reserve_commit` got `unauthenticated` after it had fenced a writer

- **Cause:** it was treated as a query, whose result is dropped when its token ends. But a grant opens an epoch, and so can the previous holder's commit while the request is still queued.
- **Rejected:** running it to completion, like `open_writer`, would keep a revoked token in the queue, and the revocation would wait for it. Cancelling only the wait in the queue misses the epoch that
  another connection's commit opens. A retryable error would turn into `unauthenticated` at the client's next attempt.
- **Fix:** the end of the token still cancels the request. The server then looks for the epoch of its writer token, under the admission lock. If there is one, the reply has `opened_epoch`,
  no grant, and no pages or records.
