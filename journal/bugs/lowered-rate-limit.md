# Lowering a rate limit stopped a busy database

- **Found by** the tester of tokens, TLS and limits, a model.
- **Symptom:** after a change from 20,000 to 100 reads/s, no read succeeded in 15 s.
- **Cause:** the debt of the old burst was repaid at the new rate.
- **Fix:** a change settles the bucket at the old rate, and a lower limit scales the debt, so the delay stays the same. Removing a limit clears its debt.
- **Rejected:** clearing the debt at every change, which grants a new burst each time.
- **Cost:** none.
- **Test:** `lowered_rate_limit_applies_only_to_later_work`.
