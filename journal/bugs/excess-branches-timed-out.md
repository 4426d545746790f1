# Branches above the limit timed out

- **Found by** the tester of the catalog, a model.
- **Symptom:** of 12 concurrent branches of a database that had 10,000, two got `too_large`. The others stayed pending, and one was refused every 15 s.
- **Cause:** only the attempt that started a search for purged branches got its result.
- **Fix:** a search decides for every branch that was refused before its start.
- **Rejected:** refusing by the result of any recent search, which would miss a branch that has been purged since.
- **Cost:** None.
- **Test:** `a_burst_of_branches_above_the_limit_is_refused_in_time`.
