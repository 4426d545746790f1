# A late upload outlived the deadline of a purge

- **Found by** the simulation's search for erased markers, in seed 10 of the profile `upgrade`.
- **Symptom:** a layer whose upload had landed just after the first pass of a purge still existed 45 s after that purge.
- **Cause:** the second pass began 45 s after the end of the first, in the next round, so up to 48 s after the purge. The audit skips pending purges.
- **Fix:** the delay is 40 s, which still exceeds the longest shutdown.
- **Cost:** an upload that lands 40 to 45 s late waits for the audit.
- **Test:** `promises_hold_before_and_during_a_finalization`.
