# A delayed write restored a withdrawn default limit

- **Found by** the tester of the store's contracts, a model.
- **Symptom:** on MinIO, a server that restarted without a controller refused a valid commit by a limit that had been set and withdrawn.
- **Cause:** an ETag is a hash of the content, and the record had no version, so the condition of the delayed write held again. If the limit was withdrawn while
  that write had no outcome, no further write was sent at all.
- **Fix:** each write has a nonce, and a process writes until its own last write has succeeded with the current limits. The other conditional writes were
  checked: manifests, log headers, markers, both catalogs and the witness record have a version or a nonce. An erasure and the process list only add to the
  content that they have read. The record of a log server can repeat, but only with the same state version, so a late write costs at most a stale address.
- **Cost:** One PUT per start of a server.
- **Test:** `a_delayed_write_does_not_restore_a_withdrawn_default_limit`.
