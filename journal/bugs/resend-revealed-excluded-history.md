# Resends and the change feed revealed excluded history

- **Found by** the tester of tokens, a model.
- **Symptom:** a write token without history recovered 16 overwritten bytes in a second, by resending an earlier commit with guessed `add` records. An
  `invalid_argument` of the change feed showed which excluded commit had changed page 0.
- **Cause:** the comparison of a resend read `previous_lsn` without an authorization. The feed hid its result only after the server had inspected it.
- **Fix:** a commit or stream whose `previous_lsn` the token excludes is never compared. It gets `writer_fenced`, or `lsn_expired` if the log has passed it.
  `read_changes` searches no excluded range.
- **Rejected:** `permission_denied` for every such commit. A writer that loses an acknowledgement and then gets a newer token would report a stored commit as
  refused.
- **Cost:** None.
- **Test:** `excluded_history.rs` in `crates/controller/tests/cluster`.
