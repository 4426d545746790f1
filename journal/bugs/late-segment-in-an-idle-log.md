# A segment that lands after its trim stays in an idle log (open)

- **Found by** a long run of the simulation: `backups` seed 93000578 at commit 3f3ef061. A few seeds of other profiles, such as `branching` 93001940 and `replicated` 93001909, keep a copy or a pack; they were not traced.
- **Symptom:** 45 s after a purge, a segment of a running server's log still had the purged data.
- **Cause:** the segment was written several times under store faults. The trim deleted it, and the one later listing did not find it. An earlier attempt then took effect. The log had no further commit, so nothing listed it again.
- **Fix:** none was tried. Layers have sweeps at growing intervals after a write with an unknown outcome, which would fit here too.
- **Test:** the expected failure `a_purge_erases_a_segment_that_lands_late_in_an_idle_log`.
