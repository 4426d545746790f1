# A recovery of unrelated damage overruled a veto

- **Found by** the tester of the operator's tools, a model.
- **Symptom:** a store lacked the last seconds of a log and its catalog head. The recovery reported no loss, and the nodes then served a lower LSN without `accept-store`.
- **Cause:** any finding recorded an acceptance, and an overruled sentinel file went on to confirm the store.
- **Fix:** a recovery records no acceptance unless it has `--accept-store`, and an overruled file that the store does not satisfy is inconclusive.
- **Rejected:** the second change alone. Log servers would still confirm the store against a page server whose veto the recovery had removed.
- **Cost:** after the loss of the end of a log, the nodes wait for `accept-store` even after a recovery.
- **Test:** `a_recovery_of_other_damage_overrules_no_veto`.
