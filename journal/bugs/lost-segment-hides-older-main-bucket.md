# A lost segment hid that the main bucket was an older copy

- **Found by** the author of [the previous fix](salvage-on-unaccepted-copy-drops-current-commits.md), a model.
- **Symptom:** `cluster recover` ran on an older main bucket, beside the current log without one segment and its copy. It asked for no `--accept-store`, and discarded a commit that the current bucket needed.
- **Cause:** the lost segment might have had the commits between the older manifest and that one, so it counted as the cause of the gap.
- **Fix:** damage explains a gap only if the main store was still in use at the log's last commit. The witness record has that time, to within 6 s.
- **Rejected:**
  - Evidence in the log alone. The two buckets equal those of a cluster whose controller has crashed at the time of the copy, whose server has not flushed since, and whose lost segment had those commits.
  - `--accept-store` for every gap. It leaves no window, but every recovery of a stopped cluster with a damaged log would need the option, which also lets waiting log servers drop their commits.
  - A record in the main bucket before each checkpoint. It adds a PUT, makes the trim depend on a second store, and misses the gap of a streamed commit.
- **What failed:** a tester of this fix, a model, replaced the bucket under a running controller, whose next write gave the copy the current time. That write now keeps the time of a record that is earlier than its own last one.
  The time of a store that a running node has vetoed does not count either (`the_next_write_of_a_controller_does_not_hide_the_age_of_an_older_copy`, `damage_explains_no_gap_in_a_store_that_a_running_node_has_vetoed`).
- **Cost:** a cluster that has committed for over 6 s without a controller, or whose witness record is lost too, needs `--accept-store` to discard commits after a gap.
- **Limit:** a copy from the last 6 s of the log's commits passes, as does an older one whose controller's clock was ahead by its age.
- **Tests:** `lost_log_objects_do_not_explain_the_gap_of_an_older_manifest`, and for the current bucket `a_gap_beside_the_current_main_bucket_needs_no_acceptance_at_any_time_of_the_crash`.
