# Ended holds kept a renewal from protecting its version

- **Found by** the tester of the core, a model.
- **Symptom:** in a store outage, 64 short transactions each sent and ended a hold. A long one then renewed its hold in time, and got `lsn_expired` after the outage.
- **Cause:** a hold stays pending until its end is stored, and requests above the limit of 64 pending holds were silently not recorded.
- **Fix:** no request is dropped. Those above the limit are merged into one pending hold for all tokens that end together, which lasts for at most 2 minutes from the last request.
- **Rejected:** refusing the excess. Holds that have timed out would then block new ones long after the outage.
- **Test:** `a_pending_hold_protects_its_version_behind_any_number_of_others`, and before an attach `a_hold_before_the_attach_protects_its_version_behind_any_others`.
