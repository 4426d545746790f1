# A repeated request id created a second database

- **Found by** the controller tester and the client tester, each, a model.
- **Symptom:** after a lost response and a rename or a deletion, the retry created a second branch, or undeleted an older database.
- **Cause:** the request id was looked for only in the current holder of the name.
- **Fix:** the transaction that finishes a branch, an undelete or a rename records the request id and the name. The catalog keeps the latest 16,384. Deriving
  the database id from the request id would need no list, but would reuse ids after a restore of the bucket, and could put a cycle into `branch_ids`.
- **Cost:** a new catalog change at format level 3, and up to two more chunks in a snapshot. Below that level the list lasts for one term.
- **Test:** `a_repeated_request_id_creates_nothing_after_a_rename_or_a_deletion`, `a_snapshot_has_the_latest_requests_from_level_3_on`.
