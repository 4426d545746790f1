# A log object that landed after its trim outlived the deadline of a purge

- **Found by** a long run of the simulation at commit 3f3ef061, in 6 of 55,000 seeds: `backups` 93000578 and 93002575 (segments), `branching` 93001940 (a copy),
  and `branching` 93004523, `replicated` 93001909 and 93004832 (packs).
- **Symptom:** 45 s after a purge, an object of a running server's log still had the purged data.
- **Cause:** in each trace, the object was written several times under store faults, a trim deleted it, and an earlier attempt then took effect. An idle log [sweeps](late-segment-in-idle-log.md) for such objects,
  but first 45 s after its last trim. That trim follows the purge, so the sweep always missed the deadline, by a few seconds.
- **Wrong guess:** this entry first said that nothing lists the log again, and the README that the data stays until the next commit or restart. The run had only ended before the sweep.
- **Fix:** the first sweep is 10 s after the last trim, and the next ones 30 s and 70 s after it. A write that lands up to 20 s late is thus deleted within 40 s of its start.
- **Rejected:** 5 s, which is the checkpoint interval, so that a busy log would list itself twice as often. Sweeps after writes that have all succeeded, which `idle_log_sends_no_requests` forbids.
- **Cost:** two or three more listings each time that a log becomes idle, and only if it has ever had a write without a response. The interval still grows to an hour.
- **Test:** `a_purge_erases_a_segment_that_lands_late_in_an_idle_log`. The six seeds failed unchanged before the fix, and pass with it.
- **The expected failure of that name was wrong.** It put a segment back whose only write had succeeded, which no late attempt explains, and allowed 120 s. The test now delays a real attempt by 6 to 30 s, and allows 45 s.
- `stalled_segment_is_hedged_and_its_late_copy_is_deleted` showed that its segment had landed by finding it 60 s later, which a sweep now prevents. It looks at once instead, and allows 6 s for the deletion instead of 60 s.
