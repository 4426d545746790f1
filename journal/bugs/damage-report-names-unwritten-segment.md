# A damage report named a segment that had never been written

- **Found by** the simulation's profile `damage` on release 0.2.0, seed 7002450, which the tester of the simulation, a model, ran.
- **Symptom:** `data_corrupt` said that segment 7 "does not exist". No fault had damaged that key.
- **Cause:** the PUT of segment 7 was stalled when its server was killed, and the concurrent segment 8 was stored with another object's content. A sealer must keep
  a hole below a damaged segment, because that segment may have proved the hole to be a loss. The reader then reported only the first object that failed. The refusal was
  right, but it sent the operator after an object that no backup has.
- **Fix:** after a missing object, the scan reads on, and also names the last one that fails. That one is certain to be damaged.
- **Rejected:** failing the seal at the damaged segment. A restore of it would then repair the log, but until then the log would stay unsealed.
- **Cost:** a scan that fails at a missing object reads as much as one that succeeds.
- **Test:** `damaged_segment_above_writes_that_never_arrived_is_named`.
