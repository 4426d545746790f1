# A recovery beside a page server lost commits

- **Found by** the tester of the operator's tools, a model.
- **Symptom:** healthy databases got a rebuilt manifest with a lower durable LSN, and the command exited with 0.
- **Cause:** a fenced server restarts itself with a new log, which the recovery did not know. A flush between its read of a manifest and its listing looked like
  an outdated manifest, and the version for the CAS was read after that check.
- **Fix:** the version is read first, and the check is repeated. Before each change the logs are listed again: a process creates its log before it writes
  anything else, so without a new log all evidence is from fenced processes. A changed catalog head ends the run too.
- **Rejected:** waiting for restarts after the seal, because an idle or paused server notices it at any later time.
- **Cost:** one LIST and one GET per change, and a second check of each damaged manifest.
- **Test:** `recovery_beside_a_page_server_changes_no_manifest`.
