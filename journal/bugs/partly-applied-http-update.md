# An HTTP update was partly applied, and its retry got 404

- **Found by** the tester of leads, a model.
- **Symptom:** a `PATCH` with a new name and a retention failed after its rename. The retention was not applied, and the retry did not find the name.
- **Cause:** the HTTP handler made several calls, of which the rename can be refused and the retention cannot be taken back.
- **What failed:** settings first let a refused rename erase history. An undo after the refusal reverted concurrent updates. The rename first is the original bug.
- **Fix:** the controller runs the whole update. It reserves the new name and the database, has the owner apply the settings, and then changes the name
  and the flags in one transaction. The reservation outlasts a failed attempt by 12 s, and a change of the leader,
  because a hidden retry could otherwise end in a refusal with the retention applied. An operation that finishes by itself was not built: it would finish later without a caller, and could then revert a later retention.
- **Remains:** after a retryable error the retention and the limits may be applied under the previous name, until the retry.
- **Cost:** an optional field, and a new kind of catalog change at level 3. During a reservation, a request for its new name, or to rename or delete its database, is retried.
- **Tests:** `http_updates.rs` of the controller, `an_http_update_renames_only_once_its_other_fields_are_applied`.
