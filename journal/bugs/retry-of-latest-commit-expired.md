# The retry of the latest commit got `lsn_expired`

- **Found by** the client tester, a model, over HTTP.
- **Cause:** with gaps between LSNs, the server checked `previous_lsn` in the commit table, and the version before the commit had expired. The Rust writer takes that
  error as a success, and the HTTP route did not.
- **Fix:** the [digest](different-commit-acknowledged-as-resend.md) of a commit covers its LSNs, so the server needs no history to recognize it.
- **Rejected:** the same conversion in the HTTP route would acknowledge any commit into expired history, since several HTTP callers can share an epoch.
- **Remains:** before the finalization to level 3, a move or a restart forgets the digests of flushed commits.
- **Test:** `the_latest_commit_can_be_resent_after_the_version_before_it_has_expired`.
