# A refused update shortened the retention

- **Found by** the tester of the catalog, a model.
- **Symptom:** before `cluster finalize`, a `PATCH` with `retention_s` and `follower_count` got `invalid_argument`, yet erased history.
- **Cause:** without a name or `request_id`, the handler sent the retention, the limits and the flags as three requests. The second could be refused, and a
  concurrent deletion could refuse the third.
- **Fix:** an update of more than one request takes the controller's path, which validates all fields and keeps a deletion out before the first change.
- **Rejected:** sending every update that way. A change of only the retention then timed out while the controller could not reach the owner, which
  `every_request_that_needs_a_busy_partitioned_owner_finishes_on_a_slow_store` showed.
- **Cost:** An update of several kinds of settings needs the link from the controller to the owner.
  Such updates of one database run one at a time: the tester of this fix, a model, measured a median of 7.1 s instead of 1.1 s for 16 callers on a store with 50 ms of latency.
- **Regression:** that tester also showed that a failed update then delayed a deletion by 12 s. A deletion ends an unused reservation of the unchanged name.
- **Test:** `a_failed_update_without_a_rename_delays_no_deletion`, `an_update_that_is_refused_for_one_field_changes_no_other`, `an_update_that_a_deletion_refuses_keeps_the_retention`.
