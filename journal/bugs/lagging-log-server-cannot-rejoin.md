# A lagging log server could not rejoin during an outage

- **Found by** the tester of durability, a model.
- **Symptom:** one member was paused until just after a store outage had begun. When another one crashed, no commit was acknowledged, although two members ran.
- **Cause:** the owner had dropped the segments that the member lacked, and the member accepted that only from the header, which it could not read.
- **Fix:** a member that has read the log's header before, and cannot read it within 1 s, continues at the owner's first position. It drops nothing. A readable header still decides, which keeps the check against foreign stores.
  A sealer's fence makes the member read the header, so a restarted member does not report the gap as lost data. No message changes, so any owner can use it.
- **Model:** the action `SkipToOwnerPosition` came first. The mutation `SkipUntrimmedSegments` shows that the position must be that of a stored header.
- **Limit:** a member that has never read the header, or has restarted, joins only after the outage.
- **Test:** `member_that_has_missed_trimmed_segments_rejoins_during_a_store_outage`.
