# A refused `PATCH` renamed a database under a controller of release 0.2.0

- **Found by** a tester of [the fix for conditional retentions](previous-release-ignores-retention-condition.md), a model.
- **Symptom:** a standby answered a `PATCH` of `name` and `retention_s` with `invalid_argument`, but the database had the new name. With a `request_id`, the flags changed likewise.
- **Cause:** an active controller of 0.2.0 changes only the name and the flags. The standby then sent the retention to the owner, which can refuse it.
- **Fix:** the standby asks for the leader's release first, and refuses that combination before any change. A rollback between those two requests is not detected.
- **Rejected:** setting the retention first. A refused rename would then have changed it.
- **Cost:** one more request in such a `PATCH`. Until the active controller is upgraded, a caller of an upgraded standby needs two calls.
- **Test:** the scenario `refused_patch_on_previous_controller`.
