# A branch that 0.4.0 had refused was created after the upgrade

- **Found by** the tester of upgrades, a model.
- **Symptom:** 0.4.0 refused a branch with a `time` and a `request_id`. After the name had become free and the controller was upgraded, the same request created it.
- **Cause:** an earlier fix omits the time from a call's digest, so that a relative time matches. The refusals that 0.4.0 had stored then no longer matched.
- **Fix:** the controller also looks for the digest of the unchanged request. The JSON of the other recorded requests has not changed since 0.4.0, and a created branch is recognized by its `request_id`.
- **Not done:** storing both digests, which would let 0.4.0 recognize such a refusal after a rollback. It would halve the 16,384 refusals that the catalog keeps. [Format versions](../../docs/internals/format-versions.md#additions-since-040) states that.
- **Cost:** one more hash per recorded call.
- **Test:** `a_branch_that_the_earlier_release_has_refused_stays_refused`, which runs release 0.4.0.
