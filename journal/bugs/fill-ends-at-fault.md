# A short fault ended a fill

- **Found by** the controller tester, a model.
- **Symptom:** after 4 s without heartbeats of the source, the counts stayed at 128 and 0.
- **Cause:** a source that was not ready gave no candidate, which counted as finished.
- **Fix:** the fill continues while a server above the mean is not ready.
- **Cost:** none.
- **Test:** `a_fill_outlasts_a_short_fault_of_its_source`.
