# A restart of another server ended a fill

- **Found by** a tester of the 0.3.0 fixes, a model.
- **Symptom:** a new server stayed empty if another one restarted during its fill.
- **Cause:** the displaced databases counted as its share, and the refill then took them back.
- **Fix:** a fill does not end while its server has databases of a stopped one. Rebalancing does not wait for such a fill, since that server may never return.
- **Cost:** the fill [resumes later](open-fill-reverts-requested-moves.md).
- **Test:** `a_fill_outlasts_a_restart_of_its_source`.
