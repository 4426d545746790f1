# A late segment with purged data stayed in an idle log

- **Found by** a tester who reviewed the erasure fixes, a model.
- **Symptom:** a PUT landed after its retry had succeeded and been trimmed. The page of a purged database was still in that segment 100 s later.
- **Cause:** an open log was listed only after a checkpoint, and an idle log writes none.
- **Fix:** once any of its writes has ended without a success, the log repeats its last cleanup after 45 s, and then at doubling intervals of up to an hour.
- **Cost:** one listing per interval. An idle log whose writes have all succeeded still sends nothing.
- **Test:** `idle_log_deletes_a_segment_that_lands_after_its_trim`.
