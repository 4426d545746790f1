# An interrupted recovery never reported its losses

- **Found by** the tester of the operator's tools, a model.
- **Symptom:** the first run printed only an error, and the second found no loss.
- **Cause:** findings existed only in memory until the end.
- **Fix:** each is stored under `recovery-findings/` before its change, and removed once a report has been printed.
- **Rejected:** printing each finding at once, which gives no valid JSON after a kill.
- **Cost:** one PUT per change.
- **Test:** `the_run_after_an_interrupted_recovery_reports_every_loss` interrupts after each write.
